"""The byte of a datagram's header that describes the pole's view.

The high bit is TRUNCATED_FLAG. The other bits hold the age of the images from which the datagram's
tokens come, in AGE_STEP_NS, or else the ViewState that explains why it has no tokens.
"""

from enum import IntEnum
from typing import Final

from polefuse.constants import EVIDENCE_WINDOW_FRAMES, FRAME_PERIOD_NS, MILLISECOND_NS
from polefuse.jit import inline_kernel

AGE_STEP_NS: Final = 5 * MILLISECOND_NS
# An older image is not sent, and a sensor that delivers none for longer cannot see.
MAX_VIEW_AGE_NS: Final = 600 * MILLISECOND_NS
MAX_AGE_CODE: Final = MAX_VIEW_AGE_NS // AGE_STEP_NS
# An image of this age is no evidence, even if its sensor has no newer one.
MAX_EVIDENCE_AGE_NS: Final = MAX_VIEW_AGE_NS + EVIDENCE_WINDOW_FRAMES * FRAME_PERIOD_NS
TRUNCATED_FLAG: Final = 0x80  # the pole knows that its uploads lack objects
FAULT_REPORT_PERIOD: Final = 10  # uploads per datagram with ViewState.PARTLY_BLIND


class ViewState(IntEnum):
    """What a pole has for a frame. From FROZEN on, it cannot see."""

    NEW_IMAGE = 0
    PARTLY_BLIND = 121  # like NO_NEW_IMAGE, but one of its sensors cannot see
    NO_NEW_IMAGE = 122  # its newest view is recent, and has been sent before
    FROZEN = 123  # the encoder has repeated one view for longer than MAX_VIEW_AGE_NS
    OUTDATED = 124  # the encoder hangs, or its views are older than MAX_VIEW_AGE_NS
    BLIND = 125  # the encoder says so
    ENCODER_ERROR = 126  # an exception, or invalid output
    MEANINGLESS = 127  # the token head cannot read most of the view's tokens


assert MAX_AGE_CODE < ViewState.PARTLY_BLIND
_FIRST_STATE_CODE: Final = int(ViewState.PARTLY_BLIND)


def encode_new_image(age_ns: int, is_truncated: bool) -> int:
    """Return the code of a view that is age_ns older than its frame, at most MAX_VIEW_AGE_NS."""
    return (max(age_ns, 0) + AGE_STEP_NS // 2) // AGE_STEP_NS | is_truncated * TRUNCATED_FLAG


@inline_kernel
def merge_view_codes(first: int, second: int) -> int:
    """Return the code of an upload with two datagrams: the lower age, and the flag of either."""
    return (
        min(first & ~TRUNCATED_FLAG, second & ~TRUNCATED_FLAG) | (first | second) & TRUNCATED_FLAG
    )


@inline_kernel
def decode_view_code(code: int) -> tuple[int, int, bool]:
    """Return the ViewState, the age in ns of a new image, and whether the view is truncated."""
    value, is_truncated = code & ~TRUNCATED_FLAG, code & TRUNCATED_FLAG != 0
    if value < _FIRST_STATE_CODE:
        return 0, value * AGE_STEP_NS, is_truncated
    return value, 0, is_truncated

"""The compiled loops that do for a whole sector what PoleAgent does with grants.

They call the agent's own kernels to select and encode tokens. Each pole has one sensor.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.tables import TablesReference
from polefuse.constants import (
    FRAME_PERIOD_NS,
    LATEST_CLOSE_NS,
    MAX_DATAGRAM_WIRE_BYTES,
    PLAN_LEAD_FRAMES,
    TOKENS_PER_POLE,
)
from polefuse.jit import inline_kernel, kernel
from polefuse.native.ciphers import Bytes
from polefuse.native.uploads import allocate_buffers, encrypt_upload, write_context
from polefuse.planner.hints import HINT_HEADER_BYTES, skips_frame
from polefuse.planner.networks import Weights
from polefuse.planner.value import Record, Records
from polefuse.pole.agent import ENCODER_TIMEOUT_NS
from polefuse.pole.selection import OMISSION_FRAMES, select_view_tokens
from polefuse.simulation.batched.code_cache import CodeCache, encode_cached_tokens
from polefuse.simulation.radio.datagrams import DATAGRAM
from polefuse.wire.body import assign_datagrams, write_bodies
from polefuse.wire.grant import GrantLimits
from polefuse.wire.sizes import (
    DATAGRAM_OVERHEAD_BYTES,
    LONG_TAG_EXTRA_BYTES,
    MAX_DATA_DATAGRAMS,
    PROTECTION_REPEAT,
    REPEAT_DELAY_NS,
    UPLOAD_HEADER_BYTES,
    UPLOAD_TAG_BYTES,
)
from polefuse.wire.upload import FRAME_WINDOW, REPEAT_ORDINAL, build_upload_header, find_receiver
from polefuse.wire.view_code import TRUNCATED_FLAG, ViewState

SPENT_NS: Final = np.iinfo(np.int64).max  # as due_ns
POLE_STATE: Final = np.dtype(
    [
        # From the pole's agent.
        ("boot_id", "i8"),  # 0 while the pole is off
        ("ciphers", "i8", 3),  # BootCiphers.handles
        ("extra_header_bytes", "i8"),
        ("long_tag_end_frame", "i8"),
        ("hello_frame", "i8"),  # of its newest hello
        ("is_clock_verified", "?"),
        ("verified_ns", "i8"),  # since when
        # For the agent.
        ("needs_hello", "?"),
        ("newest_granted_frame", "i8"),
        ("replaced_hello_frame", "i8"),  # the newest in which an upload replaced the hello
        # Internal.
        ("omission_frame", "i8"),  # the newest in which a likely object was left out
        ("was_truncated", "?"),
    ],
    align=True,
)
# [frame % FRAME_WINDOW, pole], like the GRANT that it describes.
GRANT_STATE: Final = np.dtype([("frame", "i8"), ("arrival_ns", "i8"), ("due_ns", "i8")])
VIEW_STATE: Final = np.dtype([("view_code", "u1"), ("has_image", "?")])
# By pole: a VIEW_STATE, and the token_bits, tokens and sources of a TrackedView; then their codes.
Views = tuple[Records, NDArray[np.uint16], Records, Records, CodeCache]
# TOKEN_STATE [pole, token], the token network's weights, and the hint for a grant without one.
Selectors = tuple[Records, Weights, Bytes]

_WINDOW_REQUEST_FRAMES: Final = 2
_LAST_SEEING_CODE: Final = int(ViewState.NO_NEW_IMAGE)


@kernel
def accept_grants(
    poles: Records,
    states: Records,
    grants: Records,
    received: Records,
    datagrams: Records,
    phase_ns: int,
) -> None:
    """Store the GRANT rows received from datagrams in the rings states and grants.

    A datagram may be passed before its delivered_ns, from which its grants count.
    """
    for grant in received:
        datagram = datagrams[grant["datagram_index"]]
        row, arrival_ns = datagram["pole_row"], datagram["delivered_ns"]
        pole = poles[row]
        if grant["boot_id"] != pole["boot_id"]:
            continue
        lead_frames = grant["receivers_frame"] - (arrival_ns - phase_ns) // FRAME_PERIOD_NS
        pole["needs_hello"] |= not 0 <= lead_frames <= PLAN_LEAD_FRAMES + 1
        for frame in range(grant["first_frame"], grant["first_frame"] + grant["frame_count"]):
            slot, due_ns = frame % FRAME_WINDOW, max(arrival_ns, frame * FRAME_PERIOD_NS + phase_ns)
            state = states[slot, row]
            if frame > state["frame"]:
                state["frame"], state["arrival_ns"], state["due_ns"] = frame, arrival_ns, due_ns
                pole["newest_granted_frame"] = max(pole["newest_granted_frame"], frame)
                grants[slot, row] = grant
            elif frame == state["frame"] and due_ns <= state["due_ns"] != SPENT_NS:
                state["arrival_ns"], state["due_ns"] = min(state["arrival_ns"], arrival_ns), due_ns
                if grant["receivers_frame"] > grants[slot, row]["receivers_frame"]:
                    grants[slot, row] = grant


@inline_kernel
def _lacks_grant(states: Records, row: int, first_frame: int, time_ns: int) -> bool:
    """Return whether no grant for first_frame or a later one has arrived by time_ns."""
    for frame in range(first_frame, first_frame + FRAME_WINDOW):
        state = states[frame % FRAME_WINDOW, row]
        if state["frame"] >= first_frame and state["arrival_ns"] <= time_ns:
            return False
    return True


@kernel
def _spend_grant(
    pole: Record,
    row: int,
    frame: int,
    grant: Record,
    limits: GrantLimits,
    views: Views,
    selectors: Selectors,
    tables: TablesReference,
) -> tuple[Bytes, NDArray[np.int64], int]:
    """Return the bodies and their offsets as write_bodies does, and the view code."""
    view_states, token_bits, tokens, sources, cache = views
    token_states, weights, hint = selectors
    if grant["hint_lengths"] >= HINT_HEADER_BYTES:
        hint = grant["hints"][: grant["hint_lengths"]]
    view_code, token_rates = np.int64(view_states[row]["view_code"]), grant["token_rates"][:]
    indices, summary = np.empty(0, np.int64), np.empty(0, np.uint8)
    if view_states[row]["has_image"]:
        indices, _, summary, has_omission = select_view_tokens(
            token_states[row],
            frame,
            tokens[row],
            sources[row],
            hint,
            token_rates,
            limits,
            weights,
            np.empty(TOKENS_PER_POLE, np.bool_),
            0 <= frame - pole["omission_frame"] < OMISSION_FRAMES,
        )
        is_truncated = view_code & TRUNCATED_FLAG != 0
        if has_omission or (pole["was_truncated"] and not is_truncated):
            pole["omission_frame"] = frame
        pole["was_truncated"] = is_truncated
    can_see = view_code & ~TRUNCATED_FLAG <= _LAST_SEEING_CODE
    if can_see and 0 <= frame - pole["omission_frame"] < OMISSION_FRAMES:
        view_code |= TRUNCATED_FLAG
    byte_limit, wildcard_count, wildcard_rate, protection, extra_bytes = limits
    indices, rates, token_counts = assign_datagrams(
        indices,
        token_rates,
        wildcard_count,
        wildcard_rate,
        len(summary),
        protection,
        byte_limit,
        extra_bytes,
    )
    variant = 2 * grant["bundle_tags"] + grant["is_long_range"]
    codes = encode_cached_tokens(
        cache, row, frame, variant, tables, token_bits[row], indices, rates
    )
    bodies, offsets = write_bodies(indices, rates, token_counts, codes, summary)
    return bodies, offsets, int(view_code)


@kernel
def build_uploads(
    poles: Records,
    states: Records,
    grants: Records,
    frame: int,
    capture_ns: int,
    end_ns: int,
    views: Views,
    bundle_tag: int,
    selectors: Selectors,
    tables: TablesReference,
    long_range_tables: TablesReference,
) -> tuple[Records, Bytes]:
    """Spend the grants of frame and bundle_tag that are due before end_ns."""
    slot, rows, row_count = frame % FRAME_WINDOW, np.empty(len(poles), np.int64), 0
    capacity, byte_capacity = 0, MAX_DATAGRAM_WIRE_BYTES
    timeout_ns = capture_ns + ENCODER_TIMEOUT_NS
    for row, state in enumerate(states[slot]):
        grant, pole = grants[slot, row], poles[row]
        verified_ns = pole["verified_ns"] if pole["is_clock_verified"] else SPENT_NS
        # An agent assigns no view to a frame before its clock is verified, so the grant times out.
        if verified_ns > capture_ns and state["frame"] == frame and state["due_ns"] < timeout_ns:
            state["arrival_ns"] = state["due_ns"] = timeout_ns
        if state["due_ns"] >= end_ns or (
            state["frame"] == frame and grant["bundle_tags"] != bundle_tag
        ):
            continue
        due_ns, state["due_ns"] = state["due_ns"], SPENT_NS
        if state["frame"] != frame or not verified_ns <= due_ns < capture_ns + LATEST_CLOSE_NS:
            continue
        if skips_frame(grant["hints"][: grant["hint_lengths"]], frame):
            continue
        if grant["replaces_hello"]:
            if pole["hello_frame"] == frame:
                continue  # the grant came after the hello
            pole["replaced_hello_frame"] = frame
        rows[row_count], row_count = row, row_count + 1
        capacity += min(grant["byte_limits"] // DATAGRAM_OVERHEAD_BYTES, MAX_DATA_DATAGRAMS + 1)
        byte_capacity += grant["byte_limits"]

    table, content = np.empty(capacity, DATAGRAM), np.empty(byte_capacity, np.uint8)
    (context, scratch), count, end = allocate_buffers(), 0, 0
    for row in rows[:row_count]:
        grant, pole = grants[slot, row], poles[row]
        has_long_tag = int(frame < pole["long_tag_end_frame"])
        tag_bytes = UPLOAD_TAG_BYTES + has_long_tag * LONG_TAG_EXTRA_BYTES
        limits = (
            grant["byte_limits"],
            grant["wildcard_counts"],
            grant["wildcard_rates"],
            grant["protections"],
            pole["extra_header_bytes"] + tag_bytes - UPLOAD_TAG_BYTES,
        )
        bodies, offsets, view_code = _spend_grant(
            pole,
            row,
            frame,
            grant,
            limits,
            views,
            selectors,
            long_range_tables if grant["is_long_range"] else tables,
        )
        ready_ns = max(states[slot, row]["arrival_ns"], capture_ns)
        lead_frames = min(grant["frame_count"], _WINDOW_REQUEST_FRAMES)
        needs_grant = _lacks_grant(states, row, frame + lead_frames, ready_ns)
        receivers, body_count = grant["receivers"][: grant["receiver_count"]], len(offsets) - 1
        has_repeat = body_count > 0 and grant["protections"] == PROTECTION_REPEAT
        for position in range(body_count + has_repeat):
            is_repeat, index = position == body_count, position % body_count
            ordinal, is_last = REPEAT_ORDINAL if is_repeat else index, index == body_count - 1
            node = find_receiver(receivers, frame, grant["pole_row"], ordinal)
            header = build_upload_header(
                frame, grant["pole_row"], ordinal, is_last, needs_grant, view_code
            )
            for byte in range(UPLOAD_HEADER_BYTES):
                content[end + UPLOAD_HEADER_BYTES - 1 - byte] = header >> 8 * byte & 0xFF
            write_context(context, frame, content[end:], node)
            datagram = table[count]
            datagram["pole_row"], datagram["node"], datagram["start"] = row, node, end
            datagram["sent_ns"] = max(ready_ns, capture_ns + grant["send_offsets_ns"])
            datagram["sent_ns"] += is_repeat * REPEAT_DELAY_NS
            end += UPLOAD_HEADER_BYTES
            end += encrypt_upload(
                pole["ciphers"][has_long_tag],
                pole["ciphers"][2],
                tag_bytes,
                bodies[offsets[index] : offsets[index + 1]],
                (context, scratch, content[end:]),
            )
            datagram["end"], count = end, count + 1
    return table[:count], content[:end]

"""Signs S3 requests with the server's time, since it refuses a clock that is 15 minutes off.

Arrow's SDK does that by itself, and boto3 does not.
"""

from datetime import UTC, datetime, timedelta
from email.utils import parsedate_to_datetime
from typing import Any, Final

from botocore import auth

_SIGNER_NAME: Final = "polefuse-s3v4"
_OFFSET_KEY: Final = "polefuse_clock_offset"
_MAX_CLOCK_ERROR: Final = timedelta(minutes=1)


class _OffsetSigner(auth.S3SigV4Auth):  # type: ignore[misc]
    def _modify_request_before_signing(self, request: Any) -> None:
        time = datetime.now(UTC) + request.context[_OFFSET_KEY]
        request.context["timestamp"] = time.strftime(auth.SIGV4_TIMESTAMP)
        super()._modify_request_before_signing(request)


def use_server_time(client: Any) -> None:
    """Make client repeat a request that has failed with a wrong time, and correct later ones."""
    offset = timedelta()

    def choose_signer(context: dict[str, Any], **_: Any) -> str:
        context[_OFFSET_KEY] = offset
        return _SIGNER_NAME

    def update_offset(response: Any, request_dict: Any, attempts: int, **_: Any) -> int | None:
        """Return the delay in seconds before a repetition, or None for boto3's own decision."""
        nonlocal offset
        if response is None or "Date" not in response[0].headers:
            return None
        offset = parsedate_to_datetime(response[0].headers["Date"]) - datetime.now(UTC)
        is_wrong = abs(offset - request_dict["context"][_OFFSET_KEY]) > _MAX_CLOCK_ERROR
        return 0 if is_wrong and "Error" in response[1] and attempts == 1 else None

    auth.AUTH_TYPE_MAPS[_SIGNER_NAME] = _OffsetSigner
    client.meta.events.register_first("choose-signer.s3", choose_signer)
    client.meta.events.register_first("needs-retry.s3", update_offset)

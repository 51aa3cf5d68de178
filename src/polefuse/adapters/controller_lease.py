"""Whether a controller answers this process, and how fast."""

import math
from typing import Final

# A controller clears its calls after its backup time without a write; the smallest value is 1 s.
HEARTBEAT_INTERVAL_S: Final = 0.3
# An unanswered request delays the next by this many round trips, within these limits, so that
# requests do not queue in a slow controller.
_RETRY_FACTOR: Final = 1.5
_MIN_RETRY_INTERVAL_S: Final = 0.1
_MAX_RETRY_INTERVAL_S: Final = 2.0
# The next answer may be this late before the controller counts as not driven.
_ANSWER_SLACK_S: Final = 0.3


class ControllerLease:
    """Follows the answers to the heartbeats, which are the detector writes or else the polls.

    Attributes:
        end_s: Until when the controller counts as driven by this process.
        start_s: Since when it has done so without interruption.
        refusal: The error of the newest answer.
    """

    def __init__(self, now_s: float) -> None:
        self.start_s = self.end_s = -math.inf
        self.round_trip_s, self.refusal = 0.0, ""
        self._unanswered_since_s = now_s

    def add_answer(
        self, sent_s: float, refusal: str, now_s: float, *, is_partly_accepted: bool = False
    ) -> None:
        """Record the answer to the heartbeat of sent_s."""
        is_accepted = is_partly_accepted or not refusal
        self._unanswered_since_s, self.refusal = now_s, refusal
        self.round_trip_s = min(now_s - sent_s, _MAX_RETRY_INTERVAL_S / _RETRY_FACTOR)
        if now_s > self.end_s and is_accepted:
            self.start_s = now_s
        self.end_s = now_s + self._get_answer_timeout_s() if is_accepted else -math.inf

    def restart_timeout(self, now_s: float) -> None:
        """Record that no answer is expected until now_s."""
        self._unanswered_since_s = now_s

    def is_silent(self, now_s: float) -> bool:
        """Return whether an answer is overdue."""
        return now_s - self._unanswered_since_s > self._get_answer_timeout_s()

    def get_retry_s(self, sent_s: float) -> float:
        """Return when to send the next request while that of sent_s is unanswered."""
        min_interval_s = HEARTBEAT_INTERVAL_S if self.is_silent(sent_s) else _MIN_RETRY_INTERVAL_S
        return sent_s + max(_RETRY_FACTOR * self.round_trip_s, min_interval_s)

    def _get_answer_timeout_s(self) -> float:
        return max(self.round_trip_s, HEARTBEAT_INTERVAL_S) + _ANSWER_SLACK_S

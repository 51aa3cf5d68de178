"""Checks that frames expire at the end of the retention period, and stay expired."""

from collections.abc import Iterator
from itertools import groupby

from audit.history import SECOND_NS, History, Violation

DAY_NS = 86_400 * SECOND_NS
# A new retention period applies at most this long after the recorder first sees it.
CHANGE_DELAY_NS = 5 * SECOND_NS
# The allowance for a reread's own duration, and for the age of the newest decided frame.
EXPIRY_DELAY_NS = 5 * SECOND_NS


class RetentionTimeline:
    """Bounds on the capture time below which frames have expired. That time never decreases."""

    def __init__(self, history: History) -> None:
        self.periods: list[tuple[int, int, int]] = []  # first report, last report, retention
        for retention_days, group in groupby(history.settings, lambda entry: entry[2]):
            times_ns = [entry[0] for entry in group]
            self.periods.append((times_ns[0], times_ns[-1], round(retention_days * DAY_NS)))

    def compute_upper_bound_ns(self, time_ns: int) -> int:
        """Return the newest capture time that may have expired at time_ns."""
        ends_ns = [first_ns + CHANGE_DELAY_NS for first_ns, _, _ in self.periods[1:]] + [time_ns]
        return max(
            min(end_ns, time_ns) - retention_ns
            for (first_ns, _, retention_ns), end_ns in zip(self.periods, ends_ns, strict=True)
            if first_ns <= time_ns
        )

    def compute_lower_bound_ns(self, time_ns: int) -> int:
        """Return the capture time below which every frame must have expired at time_ns."""
        bounds_ns = [
            min(last_ns, time_ns) - retention_ns - EXPIRY_DELAY_NS
            for first_ns, last_ns, retention_ns in self.periods
            if first_ns + CHANGE_DELAY_NS <= min(last_ns, time_ns)
        ]
        return max(bounds_ns, default=0)


def check_expiry(history: History) -> Iterator[Violation]:
    """A replica counts from its newest decided frame, so its bound stops while it is cut off."""
    timeline = RetentionTimeline(history)
    for reread in history.rereads:
        capture_ns = history.get_capture_ns(reread.intersection, reread.frame)
        if reread.status == 410:
            if capture_ns > timeline.compute_upper_bound_ns(reread.time_ns):
                yield Violation("P3 expired early", history.describe_reread(reread))
        elif reread.status == 200:
            decided_ns = history.get_capture_ns(reread.intersection, reread.newest_streamed_frame)
            if capture_ns < timeline.compute_lower_bound_ns(decided_ns):
                yield Violation("expired frame is readable", history.describe_reread(reread))

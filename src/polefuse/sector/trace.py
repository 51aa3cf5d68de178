"""The times at which a replica finished each stage of its recent frames."""

import struct
from collections import deque
from collections.abc import Iterable, Sequence
from typing import Final

import msgspec
import numpy as np

from polefuse.constants import FRAME_PERIOD_NS, FRAMES_PER_SECOND, MILLISECOND_NS
from polefuse.replication.interface import Decision
from polefuse.results.tables import AbstainReason
from polefuse.sector.collection import FrameCollection

TRACED_FRAME_COUNT: Final = 3600 * FRAMES_PER_SECOND
_ABSENT: Final = -1
_REASONS: Final = tuple(reason for reason in AbstainReason if reason)
# The struct codes of the fields of a FrameTrace, in its order. Durations are in nanoseconds.
_FIELDS: Final = {
    "frame": "q",
    "owner_node": "i",
    "author_node": "i",
    "missing_receiver_node": "i",
    "upload_bytes": "i",
    "planned_close": "f",
    "closed": "f",
    "proposed": "f",
    "decided": "f",
    "published": "f",
    "vote_write": "f",
    "timer_lag": "f",
    "core_wait": "f",
}
_RECORD: Final = struct.Struct("<" + "".join(_FIELDS.values()))
_ROW: Final = np.dtype([(name, f"<{code}") for name, code in _FIELDS.items()])
_CORE_WAIT_SAMPLE_COUNT: Final = 32
_NO_PROPOSAL: Final = (_ABSENT, _ABSENT, np.nan, np.nan)


class FrameTrace(msgspec.Struct, frozen=True):
    """One replica's view of a frame. The five stages count from capture, on the group clock.

    Only frame is set if the replica learned the frame too late to stream it.
    """

    frame: int
    owner_node: int | None = None  # that the frame's plan named
    author_node: int | None = None  # whose proposal was decided; None for an outage
    # This and the next field, closed_ms and proposed_ms are set if this replica closed the frame.
    missing_receiver_node: int | None = None  # through which no upload had arrived by then
    upload_bytes: int | None = None
    planned_close_ms: float | None = None
    closed_ms: float | None = None
    proposed_ms: float | None = None
    decided_ms: float | None = None
    published_ms: float | None = None
    # The longest ones since the previous frame was published.
    vote_write_ms: float | None = None
    timer_lag_ms: float | None = None
    # How long the worker was runnable without a CPU core, from about capture until published_ms.
    core_wait_ms: float | None = None
    abstain_counts: dict[str, int] = msgspec.field(default_factory=dict)  # by reason


class TraceRing:
    """Holds TRACED_FRAME_COUNT frames in 2.6 MB. Times are on the group clock."""

    def __init__(self, node: int, phase_ns: int) -> None:
        self._node, self._phase_ns = node, phase_ns
        self._buffer = bytearray(b"\xff") * (TRACED_FRAME_COUNT * _RECORD.size)
        self._rows = np.frombuffer(self._buffer, _ROW)
        self._abstain_frames = np.full(TRACED_FRAME_COUNT, _ABSENT)
        self._abstain_counts = np.zeros((TRACED_FRAME_COUNT, len(_REASONS)), np.uint16)
        self._proposals: dict[int, tuple[int, int, float, float]] = {}  # by unpublished frame
        self._vote_write_ns = self._timer_lag_ns = 0
        self._core_waits_ns: deque[tuple[int, int]] = deque(maxlen=_CORE_WAIT_SAMPLE_COUNT)

    def record_timer_lag(self, lag_ns: int) -> None:
        """Record how long after its deadline a timer of this replica ran."""
        self._timer_lag_ns = max(self._timer_lag_ns, lag_ns)

    def record_vote_write(self, duration_ns: int) -> None:
        """Record the time from the request of a vote until it was durable."""
        self._vote_write_ns = max(self._vote_write_ns, duration_ns)

    def record_core_wait(self, time_ns: int, total_ns: int) -> None:
        """Record the worker's total wait for a CPU core up to time_ns, before a publication."""
        self._core_waits_ns.append((time_ns, total_ns))

    def record_proposal(self, collection: FrameCollection, start_ns: int, end_ns: int) -> None:
        """Record that this replica closed, fused and proposed collection between the two times."""
        delivering = collection.find_delivering_nodes(self._node)
        self._proposals[collection.frame] = (
            min({*collection.plan.receivers} - delivering, default=_ABSENT),
            len(collection.log),
            start_ns - collection.capture_ns,
            end_ns - collection.capture_ns,
        )

    def record_publication(
        self, decision: Decision, collection: FrameCollection | None, decided_ns: int, end_ns: int
    ) -> None:
        """Complete the record of a frame. collection is None if the frame had no plan."""
        frame, proposal = decision.frame, _NO_PROPOSAL
        capture_ns = frame * FRAME_PERIOD_NS + self._phase_ns
        if self._proposals:
            proposal = self._proposals.pop(frame, proposal)
        if self._proposals:
            self._proposals = {key: item for key, item in self._proposals.items() if key > frame}
        _RECORD.pack_into(
            self._buffer,
            frame % TRACED_FRAME_COUNT * _RECORD.size,
            frame,
            collection.owner_node if collection else _ABSENT,
            decision.author.node if decision.author else _ABSENT,
            proposal[0],
            proposal[1],
            collection.plan.first_batch_offset_ns if collection else np.nan,
            proposal[2],
            proposal[3],
            decided_ns - capture_ns,
            end_ns - capture_ns,
            self._vote_write_ns or np.nan,
            self._timer_lag_ns,
            self._compute_core_wait_ns(capture_ns),
        )
        self._vote_write_ns = self._timer_lag_ns = 0

    def record_abstains(self, frame: int, reasons: Sequence[int]) -> None:
        """Record the AbstainReason of each intersection, for a frame in which some abstain."""
        self._abstain_frames[frame % TRACED_FRAME_COUNT] = frame
        self._abstain_counts[frame % TRACED_FRAME_COUNT] = list(map(reasons.count, _REASONS))

    def find_notable_frames(self, min_latency_ms: int, max_count: int) -> list[int]:
        """Return the newest slow, skipped or taken-over frames, and those in which abstains rose.

        A pole that stays dark would otherwise fill the list.
        """
        frames = np.arange(*self._find_traced_range())
        indices = frames % TRACED_FRAME_COUNT
        rows = self._rows.take(indices)
        has_abstains = self._abstain_frames[indices] == frames
        counts = self._abstain_counts.take(indices, axis=0).sum(axis=1, dtype=int) * has_abstains
        is_notable = (
            (rows["frame"] != frames)
            | (rows["published"] >= min_latency_ms * float(MILLISECOND_NS))
            | (rows["owner_node"] != rows["author_node"])
            | (np.diff(counts, prepend=0) > 0)
        )
        return list(frames[is_notable][-max_count:].tolist())

    def list_traces(self, frames: Iterable[int]) -> list[FrameTrace]:
        """Return the traces of those of frames that lie within the traced range."""
        start, stop = self._find_traced_range()
        return [self._build_trace(frame) for frame in frames if start <= frame < stop]

    def _compute_core_wait_ns(self, capture_ns: int) -> float:
        """Return the wait since the last sample before capture_ns, or NaN if there is none."""
        for time_ns, total_ns in reversed(self._core_waits_ns):
            if time_ns <= capture_ns:
                return self._core_waits_ns[-1][1] - total_ns
        return np.nan

    def _find_traced_range(self) -> tuple[int, int]:
        frames = self._rows["frame"]
        stop = int(frames.max()) + 1
        is_current = frames >= max(stop - TRACED_FRAME_COUNT, 0)
        return int(frames.min(where=is_current, initial=stop)), stop

    def _build_trace(self, frame: int) -> FrameTrace:
        index = frame % TRACED_FRAME_COUNT
        values = _RECORD.unpack_from(self._buffer, index * _RECORD.size)
        if values[0] != frame:
            return FrameTrace(frame)
        fields: dict[str, object] = {}
        for (name, code), value in zip(_FIELDS.items(), values, strict=True):
            if code == "f" and not np.isnan(value):
                fields[f"{name}_ms"] = round(value / MILLISECOND_NS, 1)
            elif code != "f" and value != _ABSENT:
                fields[name] = value
        if self._abstain_frames[index] == frame:
            counts = zip(_REASONS, self._abstain_counts[index].tolist(), strict=True)
            fields["abstain_counts"] = {key.name.lower(): count for key, count in counts if count}
        return msgspec.convert(fields, FrameTrace)

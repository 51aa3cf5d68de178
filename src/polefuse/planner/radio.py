"""What the planner has measured of a shard's uplinks: loss, delays and capacity."""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.jit import internal_kernel, kernel
from polefuse.planner.capacity import (
    CAPACITY,
    INITIAL_BASE_DELAY_NS,
    MIN_BUDGET_FRACTION,
    SAMPLE,
    insert_sample,
    update_capacity,
)
from polefuse.planner.close_rule import (
    BIN_COUNT,
    INITIAL_DELAY_NS,
    LATEST_BATCH_NS,
    MAX_LATE_FRACTION,
    MIN_LAST_BATCH_NS,
    POLL_INTERVAL_NS,
    count_arrival,
    is_nearly_complete,
    predict_first_batch_ns,
    update_best_delay_ns,
    update_late_fraction,
    update_min_delay,
)
from polefuse.planner.reachability import (
    INITIAL_LOSS,
    POLE_LINK,
    record_answer,
    retract_loss,
    update_losses,
    update_silence,
)
from polefuse.planner.uploads import UPLOAD, describe_uploads
from polefuse.planner.value import Record, Records
from polefuse.wire.plan import Plan
from polefuse.wire.reassembly import Arrivals
from polefuse.wire.sizes import MAX_DATA_DATAGRAMS

# A frame's late datagrams are awaited for this many further frames before it is measured.
_LATE_FRAMES: Final = 2
_RING_FRAMES: Final = _LATE_FRAMES + 1
# Enough for 64 float16 tokens of 128 values. Further datagrams are left out of the estimate.
_SAMPLES_PER_POLE: Final = 16
_NO_FRAME: Final = -1
_NO_BATCH_NS: Final = -(2**62)

_SECTOR: Final = np.dtype(
    [
        ("newest_frame", "i8"),
        ("loss", "f8"),
        ("best_delay_ns", "i8"),
        ("wait_ns", "i8"),  # best_delay_ns, unless too many datagrams would then be late
        ("late_fraction", "f8"),  # of the datagrams, if frames closed at best_delay_ns
        ("capacity", CAPACITY),
        *((name, "i8") for name in ("first_pole", "end_pole")),
        *((name, "i8") for name in ("first_intersection", "end_intersection")),
    ]
)
_CLOSED_FRAME: Final = np.dtype(
    [
        ("frame", "i8"),
        ("last_send_ns", "i8"),
        ("sample_count", "i8"),
        ("expected_count", "i8"),  # of uploads
        ("first_datagram_count", "i8"),
        ("is_measured", "?"),
    ],
    align=True,
)


class _Tables(NamedTuple):
    """The state of all radio sectors. A closed frame is at position frame % _RING_FRAMES."""

    sectors: Records  # [sector], _SECTOR
    links: Records  # [pole], POLE_LINK
    histograms: NDArray[np.float64]  # [sector, BIN_COUNT]
    evidence_frames: NDArray[np.int64]  # [intersection]
    frames: Records  # [sector, position], _CLOSED_FRAME
    uploads: Records  # [position, pole], UPLOAD
    samples: Records  # [position, datagram], SAMPLE; _SAMPLES_PER_POLE for each pole of a sector


@internal_kernel
def _get_sample_rows(sector: Record) -> slice:
    return slice(_SAMPLES_PER_POLE * sector["first_pole"], _SAMPLES_PER_POLE * sector["end_pole"])


@internal_kernel
def _add_arrivals(tables: _Tables, index: int, frame: int, arrivals: Arrivals) -> None:
    """Add those of arrivals that belong to the sector at index."""
    sector, position = tables.sectors[index], frame % _RING_FRAMES
    closed, uploads = tables.frames[index, position], tables.uploads[position]
    samples, histogram = (
        tables.samples[position, _get_sample_rows(sector)],
        tables.histograms[index],
    )
    for row, pole in enumerate(arrivals.pole_rows):
        if not sector["first_pole"] <= pole < sector["end_pole"]:
            continue
        upload, arrival_ns = uploads[pole], arrivals.offsets_ns[row]
        if not upload["has_arrived"]:
            upload["has_arrived"] = True
            update_min_delay(tables.links[pole], arrival_ns - upload["send_offset_ns"])
        count_arrival(histogram, arrival_ns - closed["last_send_ns"])
        if arrivals.ordinals[row] < MAX_DATA_DATAGRAMS and closed["sample_count"] < len(samples):
            send_ns, wire_bytes = upload["send_offset_ns"], arrivals.wire_bytes[row]
            insert_sample(samples, closed["sample_count"], send_ns, arrival_ns, wire_bytes)
            closed["sample_count"] += 1
            closed["first_datagram_count"] += arrivals.ordinals[row] == 0


@internal_kernel
def _open_frame(
    closed: Record, expected: Records, links: Records, frame: int, uploads: Records
) -> None:
    closed["frame"], closed["is_measured"], last_send_ns = frame, False, 0
    closed["sample_count"] = closed["expected_count"] = closed["first_datagram_count"] = 0
    for pole, upload in enumerate(uploads):
        expected[pole] = upload
        expected[pole]["value"] *= not links[pole]["is_silent"]
        closed["expected_count"] += expected[pole]["value"] > 0
        last_send_ns = max(last_send_ns, upload["is_granted"] * upload["send_offset_ns"])
    closed["last_send_ns"] = last_send_ns


@internal_kernel
def _measure_closed_frames(sector: Record, frames: Records, samples: Records, frame: int) -> None:
    for position, closed in enumerate(frames):
        if closed["frame"] <= frame - _LATE_FRAMES and not closed["is_measured"]:
            loss = max(1 - closed["first_datagram_count"] / max(closed["expected_count"], 1), 0.0)
            own = samples[position, _get_sample_rows(sector)][: closed["sample_count"]]
            update_capacity(sector["capacity"], own, loss)
            batch_ns = closed["last_send_ns"] + sector["best_delay_ns"] + POLL_INTERVAL_NS
            sector["late_fraction"] = update_late_fraction(sector.late_fraction, own, batch_ns)
            closed["is_measured"] = True


@kernel
def _observe_frame(tables: _Tables, uploads: Records, frame: int, arrivals: Arrivals) -> None:
    position = frame % _RING_FRAMES
    for index, sector in enumerate(tables.sectors):
        first, end = sector["first_pole"], sector["end_pole"]
        links, answered = tables.links[first:end], tables.uploads[position, first:end]
        _measure_closed_frames(sector, tables.frames[index], tables.samples, frame)
        closed = tables.frames[index, position]
        _open_frame(closed, answered, links, frame, uploads[first:end])
        _add_arrivals(tables, index, frame, arrivals)
        sector["newest_frame"], sector["loss"] = frame, update_losses(links, answered, sector.loss)
        update_silence(links, answered, sector["loss"], frame)
        for pole, link in enumerate(links):
            if answered[pole]["has_arrived"]:
                tables.evidence_frames[sector.first_intersection + link.intersection_row] = frame
        sector["best_delay_ns"] = update_best_delay_ns(tables.histograms[index])
        is_late = sector["late_fraction"] > MAX_LATE_FRACTION
        sector["wait_ns"] = LATEST_BATCH_NS if is_late else sector["best_delay_ns"]


@kernel
def _observe_late(tables: _Tables, frame: int, arrivals: Arrivals) -> None:
    links, position = tables.links, frame % _RING_FRAMES
    for pole in arrivals.pole_rows:
        record_answer(links[pole])
    if tables.frames[0, position]["frame"] == frame:
        uploads = tables.uploads[position]
        for row, pole in enumerate(arrivals.pole_rows):
            delay_ns = arrivals.offsets_ns[row] - uploads[pole]["send_offset_ns"]
            is_spike = delay_ns > links[pole]["min_delay_ns"] + POLL_INTERVAL_NS
            if is_spike and arrivals.ordinals[row] == 0 and not uploads[pole]["has_arrived"]:
                retract_loss(links[pole])
        for index in range(len(tables.sectors)):
            _add_arrivals(tables, index, frame, arrivals)


@kernel
def _predict_first_batch_ns(
    sectors: Records,
    links: Records,
    byte_limits: NDArray[np.int64],
    send_offsets_ns: NDArray[np.int64],
    last_ns: int,
) -> int:
    """Return the latest prediction among the sectors with a live pole, or else among all."""
    live_ns = any_ns = _NO_BATCH_NS
    for sector in sectors:
        first, end = sector["first_pole"], sector["end_pole"]
        grants = byte_limits[first:end], send_offsets_ns[first:end]
        batch_ns = predict_first_batch_ns(links[first:end], *grants, sector["wait_ns"], last_ns)
        any_ns = max(any_ns, batch_ns)
        for pole in range(first, end):
            if byte_limits[pole] and not links[pole]["is_silent"]:
                live_ns = max(live_ns, batch_ns)
    return any_ns if live_ns == _NO_BATCH_NS else live_ns


@kernel
def _is_nearly_complete(
    sectors: Records,
    links: Records,
    evidence_frames: NDArray[np.int64],
    uploads: Records,
    has_arrived: NDArray[np.bool_],
    share: float,
) -> bool:
    has_any_arrived = bool(has_arrived.any())
    for sector in sectors:
        first, end = sector["first_pole"], sector["end_pole"]
        newest_frames = evidence_frames[sector["first_intersection"] : sector["end_intersection"]]
        # If late uploads counted as lost, each early close would make the next one earlier.
        loss = min(sector["loss"], sector["capacity"]["uncongested_loss"])
        if not is_nearly_complete(
            links[first:end],
            uploads[first:end],
            has_arrived[first:end],
            has_any_arrived,
            sector["newest_frame"] + 1 - newest_frames,
            share * (1 - loss),
        ):
            return False
    return True


class UplinkEstimate:
    """The part of a RadioEstimate that describes one radio sector.

    Attributes:
        links: The POLE_LINK of each of its poles, with the intersection rows of its own layout.
    """

    def __init__(self, sector: Records, links: Records) -> None:
        self.links = links
        self._losses, self._limits_bytes = sector["loss"], sector["capacity"]["limit_bytes"]

    @property
    def sector_loss(self) -> float:
        """The fraction of uploads that do not arrive on time."""
        return float(self._losses.item())

    def limit_budget(self, budget_bytes: int) -> int:
        """Return the bytes per frame that the link is expected to carry, at most budget_bytes."""
        limit_bytes = max(self._limits_bytes.item(), MIN_BUDGET_FRACTION * budget_bytes)
        return int(min(budget_bytes, limit_bytes))


class RadioEstimate:
    """Learns from the arrival of datagrams, with one kernel call per method for all radio sectors.

    Attributes:
        links: The POLE_LINK of each pole.
        uplinks: One for each radio sector.
    """

    def __init__(self, *intersection_rows: NDArray[np.int64]) -> None:
        """Each argument is the pole_intersection_rows of a radio sector's own layout."""
        pole_ends = np.cumsum([len(rows) for rows in intersection_rows])
        intersection_ends = np.cumsum([rows.max() + 1 for rows in intersection_rows])
        self.links = np.zeros(pole_ends[-1], POLE_LINK)
        self.links["intersection_row"] = np.concatenate(intersection_rows)
        sectors = np.zeros(len(pole_ends), _SECTOR)
        sectors["first_pole"][1:], sectors["end_pole"] = pole_ends[:-1], pole_ends
        sectors["first_intersection"][1:] = intersection_ends[:-1]
        sectors["end_intersection"], sectors["wait_ns"] = intersection_ends, INITIAL_DELAY_NS
        capacity = sectors["capacity"]
        capacity["limit_bytes"], capacity["base_delay_ns"] = np.inf, INITIAL_BASE_DELAY_NS
        capacity["uncongested_loss"] = sectors["loss"] = INITIAL_LOSS
        closed_frames = np.zeros((len(sectors), _RING_FRAMES), _CLOSED_FRAME)
        closed_frames["frame"], closed_frames["is_measured"] = _NO_FRAME, True
        self._tables = _Tables(
            sectors,
            self.links,
            np.zeros((len(sectors), BIN_COUNT)),
            np.zeros(intersection_ends[-1], np.int64),
            closed_frames,
            np.zeros((_RING_FRAMES, len(self.links)), UPLOAD),
            np.zeros((_RING_FRAMES, _SAMPLES_PER_POLE * len(self.links)), SAMPLE),
        )
        self.uplinks = [
            UplinkEstimate(sectors[index : index + 1], links)
            for index, links in enumerate(np.split(self.links, pole_ends[:-1]))
        ]
        self._uploads = np.zeros(len(self.links), UPLOAD)
        self._described_plan: Plan | None = None

    def observe_frame(self, frame: int, plan: Plan, arrivals: Arrivals) -> None:
        """Learn from the uploads that plan expected, and the arrivals before frame closed."""
        _observe_frame(self._tables, self._get_uploads(plan), frame, arrivals)

    def observe_late(self, frame: int, arrivals: Arrivals) -> None:
        """Learn from arrivals after frame closed."""
        _observe_late(self._tables, frame, arrivals)

    def predict_batch_offsets_ns(
        self, plan: Plan, latest_offset_ns: int = LATEST_BATCH_NS
    ) -> tuple[int, int]:
        """Return the offsets from capture of the first and the last batch of a frame with plan.

        After latest_offset_ns, a failover could miss the deadline.
        """
        last_ns = min(max(latest_offset_ns, MIN_LAST_BATCH_NS), LATEST_BATCH_NS)
        grants = plan.byte_limits, plan.send_offsets_ns
        return _predict_first_batch_ns(self._tables.sectors, self.links, *grants, last_ns), last_ns

    def is_nearly_complete(self, plan: Plan, has_arrived: NDArray[np.bool_], share: float) -> bool:
        """Return whether a frame may close, if share of its uploads could have arrived."""
        tables, uploads = self._tables, self._get_uploads(plan)
        return _is_nearly_complete(
            tables.sectors, self.links, tables.evidence_frames, uploads, has_arrived, share
        )

    def _get_uploads(self, plan: Plan) -> Records:
        if plan is not self._described_plan:
            describe_uploads(plan, self._uploads)
            self._described_plan = plan
        return self._uploads

"""What the planner has measured of a sector's uplink: loss, delays and capacity."""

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
from polefuse.planner.value import Records
from polefuse.wire.plan import Plan
from polefuse.wire.reassembly import Arrivals
from polefuse.wire.sizes import MAX_DATA_DATAGRAMS

# A frame's late datagrams are awaited for this many further frames before it is measured.
_LATE_FRAMES: Final = 2
_RING_FRAMES: Final = _LATE_FRAMES + 1
# Enough for 64 float16 tokens of 128 values. Further datagrams are left out of the estimate.
_SAMPLES_PER_POLE: Final = 16
_NO_FRAME: Final = -1

_SECTOR: Final = np.dtype(
    [
        ("newest_frame", "i8"),
        ("loss", "f8"),
        ("best_delay_ns", "i8"),
        ("late_fraction", "f8"),  # of the datagrams, if frames closed at best_delay_ns
        ("capacity", CAPACITY),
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


class _Ring(NamedTuple):
    """The newest closed frames, each at position frame % _RING_FRAMES."""

    frames: Records  # [position], _CLOSED_FRAME
    uploads: Records  # [position, pole], UPLOAD
    samples: Records  # [position, datagram], SAMPLE


@kernel
def _add_arrivals(
    ring: _Ring, links: Records, histogram: NDArray[np.float64], frame: int, arrivals: Arrivals
) -> None:
    position = frame % _RING_FRAMES
    closed, uploads, samples = ring.frames[position], ring.uploads[position], ring.samples[position]
    for row, pole in enumerate(arrivals.pole_rows):
        upload, arrival_ns = uploads[pole], arrivals.offsets_ns[row]
        if not upload["has_arrived"]:
            upload["has_arrived"] = True
            update_min_delay(links[pole], arrival_ns - upload["send_offset_ns"])
        count_arrival(histogram, arrival_ns - closed["last_send_ns"])
        if arrivals.ordinals[row] < MAX_DATA_DATAGRAMS and closed["sample_count"] < len(samples):
            send_ns, wire_bytes = upload["send_offset_ns"], arrivals.wire_bytes[row]
            insert_sample(samples, closed["sample_count"], send_ns, arrival_ns, wire_bytes)
            closed["sample_count"] += 1
            closed["first_datagram_count"] += arrivals.ordinals[row] == 0


@internal_kernel
def _open_frame(ring: _Ring, links: Records, frame: int, uploads: Records) -> None:
    closed, last_send_ns = ring.frames[frame % _RING_FRAMES], 0
    closed["frame"], closed["is_measured"] = frame, False
    closed["sample_count"] = closed["expected_count"] = closed["first_datagram_count"] = 0
    expected = ring.uploads[frame % _RING_FRAMES]
    for pole, upload in enumerate(uploads):
        expected[pole] = upload
        expected[pole]["value"] *= not links[pole]["is_silent"]
        closed["expected_count"] += expected[pole]["value"] > 0
        last_send_ns = max(last_send_ns, upload["is_granted"] * upload["send_offset_ns"])
    closed["last_send_ns"] = last_send_ns


@kernel
def _observe_frame(
    sector_table: Records,
    links: Records,
    histogram: NDArray[np.float64],
    ring: _Ring,
    evidence_frames: NDArray[np.int64],
    uploads: Records,
    frame: int,
    arrivals: Arrivals,
) -> tuple[float, float, int]:
    """Return the sector's loss, its limit in bytes per frame, and the delay worth waiting for."""
    sector = sector_table[0]
    for position, closed in enumerate(ring.frames):
        if closed["frame"] <= frame - _LATE_FRAMES and not closed["is_measured"]:
            loss = max(1 - closed["first_datagram_count"] / max(closed["expected_count"], 1), 0.0)
            samples = ring.samples[position][: closed["sample_count"]]
            update_capacity(sector["capacity"], samples, loss)
            batch_ns = closed["last_send_ns"] + sector["best_delay_ns"] + POLL_INTERVAL_NS
            sector["late_fraction"] = update_late_fraction(sector.late_fraction, samples, batch_ns)
            closed["is_measured"] = True
    _open_frame(ring, links, frame, uploads)
    _add_arrivals(ring, links, histogram, frame, arrivals)
    answered = ring.uploads[frame % _RING_FRAMES]
    sector["newest_frame"], sector["loss"] = frame, update_losses(links, answered, sector["loss"])
    update_silence(links, answered, sector["loss"], frame)
    for pole in arrivals.pole_rows:
        evidence_frames[links[pole]["intersection_row"]] = frame
    sector["best_delay_ns"] = delay_ns = update_best_delay_ns(histogram)
    if sector["late_fraction"] > MAX_LATE_FRACTION:
        delay_ns = LATEST_BATCH_NS
    return sector["loss"], sector["capacity"]["limit_bytes"], delay_ns


@kernel
def _observe_late(
    links: Records, histogram: NDArray[np.float64], ring: _Ring, frame: int, arrivals: Arrivals
) -> None:
    for pole in arrivals.pole_rows:
        record_answer(links[pole])
    if ring.frames[frame % _RING_FRAMES]["frame"] == frame:
        uploads = ring.uploads[frame % _RING_FRAMES]
        for row, pole in enumerate(arrivals.pole_rows):
            delay_ns = arrivals.offsets_ns[row] - uploads[pole]["send_offset_ns"]
            is_spike = delay_ns > links[pole]["min_delay_ns"] + POLL_INTERVAL_NS
            if is_spike and arrivals.ordinals[row] == 0 and not uploads[pole]["has_arrived"]:
                retract_loss(links[pole])
        _add_arrivals(ring, links, histogram, frame, arrivals)


@kernel
def _is_nearly_complete(
    sector_table: Records,
    links: Records,
    evidence_frames: NDArray[np.int64],
    uploads: Records,
    has_arrived: NDArray[np.bool_],
    share: float,
) -> bool:
    sector = sector_table[0]
    ages = sector["newest_frame"] + 1 - evidence_frames
    # If late uploads counted as lost, each early close would make the next one earlier.
    loss = min(sector["loss"], sector["capacity"]["uncongested_loss"])
    return is_nearly_complete(links, uploads, has_arrived, ages, share * (1 - loss))


class RadioEstimate:
    """Learns from the arrival of datagrams, with one kernel call per method.

    Attributes:
        links: The POLE_LINK of each pole.
        sector_loss: The fraction of uploads that do not arrive on time.
    """

    def __init__(self, pole_intersection_rows: NDArray[np.int64]) -> None:
        pole_count = len(pole_intersection_rows)
        self.sector_loss, self._limit_bytes = INITIAL_LOSS, np.inf
        self.links = np.zeros(pole_count, POLE_LINK)
        self.links["intersection_row"] = pole_intersection_rows
        self._sector = np.zeros(1, _SECTOR)
        capacity = self._sector["capacity"]
        capacity["limit_bytes"], capacity["base_delay_ns"] = np.inf, INITIAL_BASE_DELAY_NS
        capacity["uncongested_loss"] = self._sector["loss"] = INITIAL_LOSS
        self._histogram = np.zeros(BIN_COUNT)
        self._delay_ns = INITIAL_DELAY_NS
        closed_frames = np.zeros(_RING_FRAMES, _CLOSED_FRAME)
        closed_frames["frame"], closed_frames["is_measured"] = _NO_FRAME, True
        self._ring = _Ring(
            closed_frames,
            np.zeros((_RING_FRAMES, pole_count), UPLOAD),
            np.zeros((_RING_FRAMES, _SAMPLES_PER_POLE * pole_count), SAMPLE),
        )
        self._evidence_frames = np.zeros(pole_intersection_rows.max() + 1, np.int64)
        self._uploads = np.zeros(pole_count, UPLOAD)
        self._described_plan: Plan | None = None

    def limit_budget(self, budget_bytes: int) -> int:
        """Return the bytes per frame that the link is expected to carry, at most budget_bytes."""
        return int(min(budget_bytes, max(self._limit_bytes, MIN_BUDGET_FRACTION * budget_bytes)))

    def observe_frame(self, frame: int, plan: Plan, arrivals: Arrivals) -> None:
        """Learn from the uploads that plan expected, and the arrivals before frame closed."""
        self.sector_loss, self._limit_bytes, self._delay_ns = _observe_frame(
            self._sector,
            self.links,
            self._histogram,
            self._ring,
            self._evidence_frames,
            self._get_uploads(plan),
            frame,
            arrivals,
        )

    def observe_late(self, frame: int, arrivals: Arrivals) -> None:
        """Learn from arrivals after frame closed."""
        _observe_late(self.links, self._histogram, self._ring, frame, arrivals)

    def predict_batch_offsets_ns(
        self, plan: Plan, latest_offset_ns: int = LATEST_BATCH_NS
    ) -> tuple[int, int]:
        """Return the offsets from capture of the first and the last batch of a frame with plan.

        After latest_offset_ns, a failover could miss the deadline.
        """
        last_ns = min(max(latest_offset_ns, MIN_LAST_BATCH_NS), LATEST_BATCH_NS)
        grants = plan.byte_limits, plan.send_offsets_ns
        return predict_first_batch_ns(self.links, *grants, self._delay_ns, last_ns), last_ns

    def is_nearly_complete(self, plan: Plan, has_arrived: NDArray[np.bool_], share: float) -> bool:
        """Return whether a frame may close, if share of its uploads could have arrived."""
        uploads = self._get_uploads(plan)
        return _is_nearly_complete(
            self._sector, self.links, self._evidence_frames, uploads, has_arrived, share
        )

    def _get_uploads(self, plan: Plan) -> Records:
        if plan is not self._described_plan:
            describe_uploads(plan, self._uploads)
            self._described_plan = plan
        return self._uploads

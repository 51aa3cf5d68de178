"""What the planner has measured of a sector's uplink: loss, delays and capacity."""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import EVIDENCE_WINDOW_FRAMES, LATEST_CLOSE_NS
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
    DELAY_HISTOGRAM,
    HISTOGRAM_COUNT,
    count_delay,
    count_expected_uploads,
    find_best_close_ns,
)
from polefuse.planner.reachability import (
    INITIAL_LOSS,
    POLE_LINK,
    record_answer,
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

_SECTOR: Final = np.dtype([("newest_frame", "i8"), ("loss", "f8"), ("capacity", CAPACITY)])
_CLOSED_FRAME: Final = np.dtype(
    [
        ("frame", "i8"),
        ("delay_weight", "f8"),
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
def _add_arrivals(ring: _Ring, histograms: Records, frame: int, arrivals: Arrivals) -> None:
    position = frame % _RING_FRAMES
    closed, uploads, samples = ring.frames[position], ring.uploads[position], ring.samples[position]
    for row, pole in enumerate(arrivals.pole_rows):
        upload, arrival_ns = uploads[pole], arrivals.offsets_ns[row]
        if not upload["has_arrived"]:
            upload["has_arrived"] = True
            count_delay(histograms, upload, arrival_ns, closed["delay_weight"])
        if arrivals.ordinals[row] < MAX_DATA_DATAGRAMS and closed["sample_count"] < len(samples):
            send_ns, wire_bytes = upload["send_offset_ns"], arrivals.wire_bytes[row]
            insert_sample(samples, closed["sample_count"], send_ns, arrival_ns, wire_bytes)
            closed["sample_count"] += 1
            closed["first_datagram_count"] += arrivals.ordinals[row] == 0


@internal_kernel
def _open_frame(
    ring: _Ring,
    histograms: Records,
    links: Records,
    frame: int,
    uploads: Records,
    arrivals: Arrivals,
) -> None:
    closed, min_delay_ns = ring.frames[frame % _RING_FRAMES], LATEST_CLOSE_NS
    for row, pole in enumerate(arrivals.pole_rows):
        min_delay_ns = min(min_delay_ns, arrivals.offsets_ns[row] - uploads[pole]["send_offset_ns"])
    closed["frame"], closed["is_measured"] = frame, False
    closed["sample_count"] = closed["expected_count"] = closed["first_datagram_count"] = 0
    expected = ring.uploads[frame % _RING_FRAMES]
    for pole, upload in enumerate(uploads):
        expected[pole] = upload
        expected[pole]["value"] *= not links[pole]["is_silent"]
        closed["expected_count"] += expected[pole]["value"] > 0
    closed["delay_weight"] = count_expected_uploads(histograms, expected, min_delay_ns)


@kernel
def _observe_frame(
    sector_table: Records,
    links: Records,
    histograms: Records,
    ring: _Ring,
    evidence_frames: NDArray[np.int64],
    uploads: Records,
    frame: int,
    arrivals: Arrivals,
) -> tuple[float, float]:
    """Return the sector's loss and its limit in bytes per frame."""
    sector = sector_table[0]
    for position, closed in enumerate(ring.frames):
        if closed["frame"] <= frame - _LATE_FRAMES and not closed["is_measured"]:
            loss = max(1 - closed["first_datagram_count"] / max(closed["expected_count"], 1), 0.0)
            update_capacity(
                sector["capacity"], ring.samples[position][: closed["sample_count"]], loss
            )
            closed["is_measured"] = True
    _open_frame(ring, histograms, links, frame, uploads, arrivals)
    _add_arrivals(ring, histograms, frame, arrivals)
    answered = ring.uploads[frame % _RING_FRAMES]
    sector["newest_frame"], sector["loss"] = frame, update_losses(links, answered, sector["loss"])
    update_silence(links, answered, sector["loss"], frame)
    for pole in arrivals.pole_rows:
        evidence_frames[links[pole]["intersection_row"]] = frame
    return sector["loss"], sector["capacity"]["limit_bytes"]


@kernel
def _observe_late(
    links: Records, histograms: Records, ring: _Ring, frame: int, arrivals: Arrivals
) -> None:
    for pole in arrivals.pole_rows:
        record_answer(links[pole])
    if ring.frames[frame % _RING_FRAMES]["frame"] == frame:
        _add_arrivals(ring, histograms, frame, arrivals)


@kernel
def _choose_close_ns(
    sector_table: Records,
    links: Records,
    histograms: Records,
    evidence_frames: NDArray[np.int64],
    uploads: Records,
    is_complete: NDArray[np.bool_],
    now_offset_ns: int,
) -> int:
    # An intersection whose evidence is this old abstains unless an upload completes.
    expiring_frame = sector_table[0]["newest_frame"] + 1 - EVIDENCE_WINDOW_FRAMES
    for row, evidence_frame in enumerate(evidence_frames):
        if evidence_frame == expiring_frame:
            is_expected = has_upload = False
            for pole, link in enumerate(links):
                if link["intersection_row"] == row:
                    is_expected |= uploads[pole]["value"] > 0
                    has_upload |= is_complete[pole]
            if is_expected and not has_upload:
                return LATEST_CLOSE_NS
    return find_best_close_ns(histograms, links, uploads, is_complete, now_offset_ns)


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
        self._histograms = np.zeros(HISTOGRAM_COUNT, DELAY_HISTOGRAM)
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
        self.sector_loss, self._limit_bytes = _observe_frame(
            self._sector,
            self.links,
            self._histograms,
            self._ring,
            self._evidence_frames,
            self._get_uploads(plan),
            frame,
            arrivals,
        )

    def observe_late(self, frame: int, arrivals: Arrivals) -> None:
        """Learn from arrivals after frame closed."""
        _observe_late(self.links, self._histograms, self._ring, frame, arrivals)

    def compute_close_offset_ns(
        self, plan: Plan, is_complete: NDArray[np.bool_], now_offset_ns: int
    ) -> int:
        """Return the offset from capture at which to close; now_offset_ns means at once."""
        if now_offset_ns >= LATEST_CLOSE_NS:
            return LATEST_CLOSE_NS
        return _choose_close_ns(
            self._sector,
            self.links,
            self._histograms,
            self._evidence_frames,
            self._get_uploads(plan),
            is_complete,
            max(now_offset_ns, 0),
        )

    def _get_uploads(self, plan: Plan) -> Records:
        if plan is not self._described_plan:
            describe_uploads(plan, self._uploads)
            self._described_plan = plan
        return self._uploads

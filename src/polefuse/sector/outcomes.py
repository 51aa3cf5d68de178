"""What a replica keeps from decided outcomes: evidence ages, abstain counts and objects."""

from collections import Counter, deque
from collections.abc import Callable
from itertools import compress
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.config.site import Intersection
from polefuse.constants import (
    EVIDENCE_WINDOW_FRAMES,
    FRAME_PERIOD_NS,
    MILLISECOND_NS,
    PLAN_LEAD_FRAMES,
)
from polefuse.fusion.lifecycle import MAX_SILENT_FRAMES
from polefuse.jit import kernel
from polefuse.results.packing import unpack_outcome
from polefuse.results.row_types import RESULT_ROW, Rows
from polefuse.results.rows import decode_results_and_hazards, has_any_result
from polefuse.results.tables import (
    UNKNOWN_EVIDENCE_AGE_MS,
    AbstainReason,
    HazardTable,
    ObjectTable,
    SectorOutcome,
)
from polefuse.sector.layout_changes import (
    ObjectMotions,
    has_uneven_motion,
    select_intersections,
    transfer_objects,
)
from polefuse.sector.recent_objects import complete_objects, find_steady_objects
from polefuse.sector.settings import SectorSettings
from polefuse.sector.status import IntersectionStatus
from polefuse.storage.values import NO_FRAME

FRAME_PERIOD_MS: Final = FRAME_PERIOD_NS // MILLISECOND_NS
_MAX_UNREAD_COUNT: Final = 32


@kernel
def _lower_ages(
    ages_ms: NDArray[np.int64], intersection_ids: NDArray[np.int64], results: Rows, elapsed_ms: int
) -> None:
    """Lower the age of each of intersection_ids to that of its row in results plus elapsed_ms."""
    row = 0
    for index, key in enumerate(intersection_ids):
        for _ in range(len(results)):  # Usually the next row matches.
            result, row = results[row], (row + 1) % len(results)
            if result["intersection"] == key:
                if result["evidence_age_ms"] != UNKNOWN_EVIDENCE_AGE_MS:
                    age_ms = result["evidence_age_ms"] + elapsed_ms
                    is_known = ages_ms[index] != UNKNOWN_EVIDENCE_AGE_MS
                    ages_ms[index] = min(age_ms, ages_ms[index]) if is_known else age_ms
                break


class DecidedOutcomes:
    """Follows the decided stream, so that its state is the same whichever replica proposed.

    Evidence in this replica's own proposals does not count until it is decided. Outcomes are
    decoded in batches or on demand, which is several times cheaper than on each wake-up.
    """

    def __init__(self, get_settings: Callable[[int], SectorSettings] | None = None) -> None:
        self._get_settings = get_settings  # of a frame; None if the layout never changes
        self.newest_frame = NO_FRAME
        self.frame_count = 0
        # The newest frames that were decided with the proposal of another replica run.
        self.foreign_frames: deque[int] = deque(maxlen=EVIDENCE_WINDOW_FRAMES)
        # Of the outcomes that read_outcomes has decoded, removed intersections included.
        self.result_count = self.abstain_count = 0
        # Called by read_outcomes with a frame in which some abstain, and every AbstainReason.
        self.observe_abstains: Callable[[int, list[int]], None] = lambda *_: None
        self._unread: list[tuple[int, bytes]] = []  # frames and outcomes
        self._newest_results: Rows = np.zeros(0, RESULT_ROW)
        self._abstain_counts: Counter[int] = Counter()  # by intersection ID
        self._alarm_frames: dict[int, int] = {}  # by intersection ID
        # Frames and results. An outcome's ages continue those of the outcomes that its proposer
        # knew, which lack at most the frames that were undecided then.
        self._evidence: deque[tuple[int, Rows]] = deque(maxlen=EVIDENCE_WINDOW_FRAMES)
        # The newest outcome with results, and whether another replica run proposed it.
        self.result_frame, self._result_outcome, self.is_result_foreign = NO_FRAME, b"", False
        self._unpacked_result: SectorOutcome | None = None  # a takeover reads it several times
        # adopt_fusion_inputs can change the settings of a frame after it was fused.
        self._proposal_settings: deque[tuple[int, SectorSettings]] = deque(maxlen=PLAN_LEAD_FRAMES)
        self._result_settings: SectorSettings | None = None
        self._result_history: deque[tuple[int, bytes]] = deque(maxlen=MAX_SILENT_FRAMES)

    def record_proposal(self, frame: int, settings: SectorSettings) -> None:
        """Record that this replica has fused frame under settings."""
        self._proposal_settings.append((frame, settings))

    def add_outcome(self, frame: int, outcome: bytes, is_own: bool) -> None:
        """Record the decided outcome of frame; is_own if this replica run proposed it."""
        self.newest_frame = frame
        self.frame_count += 1
        self._unread.append((frame, outcome))
        if not is_own:
            self.foreign_frames.append(frame)
        if has_any_result(outcome):
            self.result_frame, self._result_outcome, self._unpacked_result = frame, outcome, None
            self.is_result_foreign = not is_own
            if self._get_settings:
                settings = dict(self._proposal_settings).get(frame) if is_own else None
                self._result_settings = settings or self._get_settings(frame)
            self._result_history.append((frame, outcome))
        if len(self._unread) >= _MAX_UNREAD_COUNT:
            self.read_outcomes()

    def compute_evidence_ages_ms(
        self, frame: int, intersection_ids: NDArray[np.int64]
    ) -> NDArray[np.int64]:
        """Return the age at frame of each intersection's newest upload in a decided outcome."""
        self.read_outcomes()
        ids = intersection_ids.astype(np.int64)  # A copy has the type that the kernel expects.
        ages_ms = np.full(len(ids), UNKNOWN_EVIDENCE_AGE_MS, np.int64)
        for decided_frame, results in self._evidence:
            _lower_ages(ages_ms, ids, results, (frame - decided_frame) * FRAME_PERIOD_MS)
        return ages_ms

    def extract_objects(self, frame: int, motions: ObjectMotions | None = None) -> ObjectTable:
        """Return the objects of result_frame in the layout of frame.

        An intersection that abstains in result_frame contributes its last recent result.
        """
        outcome = self.unpack_result()
        oldest_frame = self.result_frame - MAX_SILENT_FRAMES
        history = [item for item in self._result_history if item[0] >= oldest_frame]
        outcome = outcome._replace(objects=complete_objects(outcome, history))
        if self._get_settings is None or self._result_settings is None:
            return outcome.objects
        old, new = (
            item.sector.intersections for item in (self._result_settings, self._get_settings(frame))
        )
        if outcome.intersection_ids.tolist() != (old_ids := [item.id for item in old]):
            outcome = select_intersections(outcome, old_ids)  # See transfer_outcome.
        if old == new:
            return outcome.objects
        return transfer_objects(outcome.objects, old, new, motions or {})

    def find_steady_objects(self) -> list[int]:
        """Return the IDs of the objects of result_frame that rest or keep their velocity."""
        return find_steady_objects(self.unpack_result().objects, self._result_history)

    def list_changed_intersections(self, frame: int) -> list[tuple[Intersection, Intersection]]:
        """Return both forms of each intersection that differs between result_frame and frame."""
        if self._get_settings is None or self._result_settings is None:
            return []
        old = {item.id: item for item in self._result_settings.sector.intersections}
        items = self._get_settings(frame).sector.intersections
        return [(old[item.id], item) for item in items if item != old.get(item.id, item)]

    def find_uneven_motions(self, frame: int) -> list[int]:
        """Return the IDs of the intersections with has_uneven_motion from result_frame to frame."""
        changes = self.list_changed_intersections(frame)
        return [new.id for old, new in changes if has_uneven_motion(old, new)]

    def extract_hazards(self, intersection_ids: NDArray[np.int64]) -> HazardTable:
        """Return the hazards of result_frame for intersection_ids. A new intersection has none."""
        outcome = self.unpack_result()
        if not np.array_equal(outcome.intersection_ids, intersection_ids):
            outcome = select_intersections(outcome, intersection_ids.tolist())
        return outcome.hazards

    def unpack_result(self) -> SectorOutcome:
        """Return the outcome of result_frame, which the caller must not modify."""
        self._unpacked_result = self._unpacked_result or unpack_outcome(self._result_outcome)
        return self._unpacked_result

    def find_results(self, intersection_ids: NDArray[np.int64]) -> NDArray[np.bool_]:
        """Return, for each of intersection_ids, whether it has a result in result_frame."""
        outcome = self.unpack_result()
        return np.isin(intersection_ids, outcome.intersection_ids[outcome.abstain_reasons == 0])

    def list_intersections(self) -> tuple[IntersectionStatus, ...]:
        """Return the status of the intersections of the newest outcome."""
        self.read_outcomes()
        ids, reasons = self._newest_results["intersection"], self._newest_results["abstain_reason"]
        ages_ms = self.compute_evidence_ages_ms(self.newest_frame, ids)
        return tuple(
            IntersectionStatus(
                id=key,
                abstain_count=self._abstain_counts[key],
                abstain_reason=AbstainReason(reason).name.lower() if reason else None,
                evidence_age_ms=None if age_ms == UNKNOWN_EVIDENCE_AGE_MS else age_ms,
                alarm_frame=self._alarm_frames.get(key),
            )
            for key, reason, age_ms in np.column_stack([ids, reasons, ages_ms]).tolist()
        )

    def read_outcomes(self) -> None:
        """Decode the outcomes that were added since the previous call."""
        for frame, outcome in self._unread:
            results, hazards = decode_results_and_hazards(outcome)
            self._newest_results = results
            reasons, alarm_flags = results["abstain_reason"].tolist(), hazards["alarm_flag"]
            self.result_count += len(reasons)
            self.abstain_count += len(reasons) - reasons.count(0)
            if any(reasons):
                self.observe_abstains(frame, reasons)
                self._abstain_counts.update(compress(results["intersection"].tolist(), reasons))
            if not all(reasons) or (results["evidence_age_ms"] != UNKNOWN_EVIDENCE_AGE_MS).any():
                self._evidence.append((frame, results))
            if 1 in alarm_flags.tobytes():
                ids = results["intersection"].repeat(results["hazard_count"])
                self._alarm_frames |= dict.fromkeys(ids[alarm_flags == 1].tolist(), frame)
        self._unread.clear()

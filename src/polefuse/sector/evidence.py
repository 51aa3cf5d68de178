"""Decides, from the poles' reports on their views, which intersections have evidence (P7)."""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.config.layout import SectorLayout
from polefuse.constants import EVIDENCE_WINDOW_FRAMES, MILLISECOND_NS, SECOND_NS
from polefuse.jit import kernel, nonallocating_kernel
from polefuse.planner.value import Records
from polefuse.results.coverage import ImpairmentReason
from polefuse.results.tables import UNKNOWN_EVIDENCE_AGE_MS
from polefuse.sector.coverage.impairments import NOT_IMPAIRED, Reasons
from polefuse.sector.outcomes import FRAME_PERIOD_MS, DecidedOutcomes
from polefuse.sector.sensor_monitor import SensorMonitor, add_sample
from polefuse.wire.reassembly import find_repeating_poles
from polefuse.wire.upload_batch import UploadBatch
from polefuse.wire.view_code import (
    FAULT_REPORT_PERIOD,
    MAX_EVIDENCE_AGE_NS,
    ViewState,
    decode_view_code,
)

_WINDOW_MS: Final = EVIDENCE_WINDOW_FRAMES * FRAME_PERIOD_MS
_MAX_AGE_MS: Final = MAX_EVIDENCE_AGE_NS // MILLISECOND_NS
# A pole's report of a truncated view holds until its next upload, or for this many frames.
_TRUNCATION_FRAMES: Final = 10
# A report of a failed sensor holds for this many further uploads, if they are all truncated.
_FAULT_UPLOAD_COUNT: Final = 5 * FAULT_REPORT_PERIOD
_NEW_IMAGE, _NO_NEW_IMAGE = int(ViewState.NEW_IMAGE), int(ViewState.NO_NEW_IMAGE)
_BLIND, _PARTLY_BLIND = int(ImpairmentReason.BLIND), int(ImpairmentReason.PARTLY_BLIND)
_TRUNCATED: Final = int(ImpairmentReason.TRUNCATED)
_BLINDNESS_CAUSES: Final = {
    ViewState.PARTLY_BLIND: "one of its sensors has failed, which the pole's log names",
    ViewState.OUTDATED: "its encoder hangs or its views are too old",
    ViewState.BLIND: "its encoder reports that it is blind",
    ViewState.ENCODER_ERROR: "its encoder raises an exception or returns invalid values",
    ViewState.MEANINGLESS: "its tokens are meaningless to the model bundle",
}

# [pole]: its newest upload.
_REPORT: Final = np.dtype(
    [
        ("frame", "i8"),
        ("repeat_frame", "i8"),  # the newest decided one in which it had no new image
        ("state", "u1"),
        ("is_truncated", "?"),
        ("fault_upload_count", "i2"),  # the rest of _FAULT_UPLOAD_COUNT
    ],
    align=True,
)


class Evidence(NamedTuple):
    """One row per intersection, except where noted."""

    ages_ms: NDArray[np.int64]  # of the newest fused view of its own poles
    is_missing: NDArray[np.bool_]  # it must abstain
    reasons: Reasons  # [pole], from its own newest report
    has_unweighted_pole: bool  # fusion gives some pole the weight 0


@nonallocating_kernel
def _record_reports(
    reports: Records,
    frame: int,
    has_body: NDArray[np.bool_],
    view_codes: NDArray[np.uint8],
    is_partly_blind: NDArray[np.bool_],
    ages_s: NDArray[np.float32],
    samples: Records,
) -> bool:
    """Update reports, ages_s and a SensorMonitor's samples. Return whether any is partly blind."""
    has_fault = False
    for pole, report in enumerate(reports):
        ages_s[pole] = 0
        if has_body[pole]:
            report.state, age_ns, report.is_truncated = decode_view_code(int(view_codes[pole]))
            report.frame, ages_s[pole] = frame, age_ns / SECOND_NS
            count = _FAULT_UPLOAD_COUNT if is_partly_blind[pole] else report.fault_upload_count - 1
            report.fault_upload_count = report.is_truncated * max(count, 0)
            if report.state <= _NO_NEW_IMAGE:
                add_sample(samples[pole], frame, report.state == _NEW_IMAGE, ages_s[pole])
        has_fault |= report.fault_upload_count > 0
    return has_fault


@kernel
def _collect_evidence(
    reports: Records,
    frames: tuple[int, int, int],
    lost_frame_mask: int,
    ages_s: NDArray[np.float32],
    pole_weights: NDArray[np.float32],
    is_duplicate: NDArray[np.bool_],
    intersection_rows: NDArray[np.int64],
    intersection_count: int,
) -> tuple[Evidence, int]:
    """Return the evidence in reports, with the ages of this frame's images alone, and the highest.

    frames holds the current frame, the newest decided one, and the newest whose uploads reports
    lacks. Bit n of lost_frame_mask is set if another proposal was decided n frames ago.
    """
    frame, decided_frame, foreign_frame = frames
    has_unweighted_pole = False
    for weight in pole_weights:
        has_unweighted_pole |= weight == 0
    evidence = Evidence(
        np.full(intersection_count, _MAX_AGE_MS),
        np.ones(intersection_count, np.bool_),
        np.full(len(reports), NOT_IMPAIRED, np.uint8),
        has_unweighted_pole,
    )
    for pole, row in enumerate(intersection_rows):
        report, weight = reports[pole], pole_weights[pole] * (not is_duplicate[pole])
        if report.frame > foreign_frame:
            if report.state > _NO_NEW_IMAGE:
                evidence.reasons[pole] = _BLIND
            elif report.fault_upload_count > 0:
                evidence.reasons[pole] = _PARTLY_BLIND
            elif report.is_truncated and frame - report.frame < _TRUNCATION_FRAMES:
                evidence.reasons[pole] = _TRUNCATED
        has_repeated = report.repeat_frame > max(report.frame, frame - EVIDENCE_WINDOW_FRAMES)
        evidence.is_missing[row] &= not (has_repeated and weight > 0)
        if weight == 0 or report.state > _NO_NEW_IMAGE:
            continue
        if report.frame == frame:
            evidence.is_missing[row] = False
        elif frame - EVIDENCE_WINDOW_FRAMES < report.frame <= decided_frame:
            # A new image in a lost proposal is newer than every image that a result has fused.
            is_lost = report.state == _NEW_IMAGE and lost_frame_mask >> (frame - report.frame) & 1
            evidence.is_missing[row] &= bool(is_lost)
        if report.frame == frame and report.state == _NEW_IMAGE:
            evidence.ages_ms[row] = min(evidence.ages_ms[row], round(1000 * ages_s[pole]))
    max_age_ms = 0
    for age_ms in evidence.ages_ms:
        max_age_ms = max(max_age_ms, age_ms)
    return evidence, max_age_ms


class ViewReports:
    """What each pole's newest fused upload said about its view.

    Attributes:
        ages_s: [pole], the age of its newest image in the newest frame; 0 if that frame has none.
        is_duplicate: [pole], two agents use its key, and nothing shows which is on the pole.
        upload_frames: [pole], the frame of its newest upload.
    """

    def __init__(self, layout: SectorLayout, outcomes: DecidedOutcomes) -> None:
        self.ages_s = np.zeros(layout.pole_count, np.float32)
        self.is_duplicate = np.zeros(layout.pole_count, np.bool_)
        self._layout, self._outcomes = layout, outcomes
        self._duplicate_ids: list[int] = []
        self._reports = np.zeros(layout.pole_count, _REPORT)
        self._foreign_frame = 0
        self.upload_frames = self._reports["frame"]
        self.sensor_monitor = SensorMonitor(layout.pole_count)

    def record_uploads(self, frame: int, uploads: UploadBatch) -> bool:
        """Read the uploads that arrived before frame closed; return whether any is partly blind."""
        codes = uploads.has_body, uploads.view_codes, uploads.is_partly_blind
        samples = self.sensor_monitor.samples
        return _record_reports(self._reports, frame, *codes, self.ages_s, samples)

    def set_duplicate_poles(self, pole_ids: list[int]) -> None:
        """Set is_duplicate for pole_ids, and clear it for the other poles."""
        if pole_ids != self._duplicate_ids:
            self._duplicate_ids = pole_ids
            self.is_duplicate[:] = np.isin(self._layout.pole_ids, pole_ids)

    def inherit_reasons(self, reasons: Reasons) -> None:
        """Continue from the newest decided result, which another replica has fused."""
        self._foreign_frame = self._outcomes.result_frame
        self._reports["fault_upload_count"][reasons == _PARTLY_BLIND] = _FAULT_UPLOAD_COUNT

    def record_repeats(self, frame: int, log: bytearray) -> None:
        """Read which poles had no new image in a frame that another replica has decided.

        Its outcome lists only uploads with tokens.
        """
        is_repeat = find_repeating_poles(np.frombuffer(log, np.uint8).copy(), len(self._reports))
        reports = self._reports["repeat_frame"]
        reports[is_repeat] = np.maximum(reports[is_repeat], frame)

    def has_undecided_evidence(self, frame: int, is_heard: NDArray[np.bool_]) -> bool:
        """Return whether an intersection without an upload in frame rests on undecided frames."""
        layout, outcomes, reports = self._layout, self._outcomes, self._reports
        oldest_frame = max(outcomes.newest_frame, frame - EVIDENCE_WINDOW_FRAMES) + 1
        is_undecided = (reports["frame"] >= oldest_frame) & self.find_seeing_poles()
        is_dependent = np.zeros(layout.intersection_count, np.bool_)
        is_dependent[layout.pole_intersection_rows[is_undecided]] = True
        is_dependent[layout.pole_intersection_rows[is_heard & self.find_seeing_poles()]] = False
        if not is_dependent.any():
            return False
        ages_ms = outcomes.compute_evidence_ages_ms(frame, layout.intersection_ids[is_dependent])
        return bool(((ages_ms >= _WINDOW_MS) | (ages_ms == UNKNOWN_EVIDENCE_AGE_MS)).any())

    def find_partly_blind_poles(self) -> NDArray[np.bool_]:
        """Return, per pole, whether some of its sensors can see and others cannot."""
        return self._reports["fault_upload_count"] > 0

    def find_new_images(self, frame: int) -> NDArray[np.bool_]:
        """Return, per pole, whether its upload of frame held a new image."""
        reports = self._reports
        return np.asarray((reports["frame"] == frame) & (reports["state"] == _NEW_IMAGE))

    def find_seeing_poles(self) -> NDArray[np.bool_]:
        """Return, per pole, whether it could see when it last uploaded."""
        return self._reports["state"] <= _NO_NEW_IMAGE

    def find_frozen_poles(self) -> NDArray[np.bool_]:
        """Return, per pole, whether its agent reports that the encoder repeats one view."""
        return np.asarray(self._reports["state"] == ViewState.FROZEN)

    def describe_blind_poles(self) -> dict[int, str]:
        """Return, by pole ID, the cause for each pole with a blind sensor that is not frozen."""
        codes = np.where(
            self.find_partly_blind_poles(), ViewState.PARTLY_BLIND, self._reports["state"]
        )
        states = zip(self._layout.pole_ids.tolist(), codes.tolist(), strict=True)
        causes = {pole: cause for pole, state in states if (cause := _BLINDNESS_CAUSES.get(state))}
        duplicate_ids = self._layout.pole_ids[self.is_duplicate].tolist()
        return causes | dict.fromkeys(duplicate_ids, "two agents use its key, so both are ignored")

    def assess_evidence(self, frame: int, pole_weights: NDArray[np.float32]) -> Evidence:
        """Return the evidence of frame. Poles that cannot see or have no weight do not count.

        An intersection needs a fused image from within the evidence window. An older image serves,
        up to _MAX_AGE_MS, if an upload within the window says that a pole has no newer one.
        """
        layout, outcomes = self._layout, self._outcomes
        lost_frame_mask = 0
        for foreign_frame in outcomes.foreign_frames:
            if 0 < frame - foreign_frame < EVIDENCE_WINDOW_FRAMES:
                lost_frame_mask |= 1 << frame - foreign_frame
        evidence, max_age_ms = _collect_evidence(
            self._reports,
            (frame, outcomes.newest_frame, self._foreign_frame),
            lost_frame_mask,
            self.ages_s,
            pole_weights,
            self.is_duplicate,
            layout.pole_intersection_rows,
            layout.intersection_count,
        )
        if max_age_ms < FRAME_PERIOD_MS:  # No decided frame has a newer image.
            return evidence
        ages_ms = outcomes.compute_evidence_ages_ms(frame, layout.intersection_ids)
        is_newer = (evidence.ages_ms < ages_ms) | (ages_ms == UNKNOWN_EVIDENCE_AGE_MS)
        np.copyto(ages_ms, evidence.ages_ms, where=is_newer & (evidence.ages_ms < _MAX_AGE_MS))
        is_missing = ages_ms >= np.where(evidence.is_missing, _WINDOW_MS, _MAX_AGE_MS)
        is_missing |= ages_ms == UNKNOWN_EVIDENCE_AGE_MS
        return evidence._replace(ages_ms=ages_ms, is_missing=is_missing)

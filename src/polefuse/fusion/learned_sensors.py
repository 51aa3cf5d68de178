"""What fusion has learned about the detectors, as bytes for a new owner or a changed layout.

Without it, the motion filter would start from the bundle's assumed noise, and the box corrector
from centres, until road users had shown otherwise.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.measurements import Measurements
from polefuse.config.layout import SectorLayout
from polefuse.fusion.calibration.snapshot import hash_rows, match_records
from polefuse.fusion.existence.handover import ModelHandover
from polefuse.fusion.existence.state import ModelState
from polefuse.fusion.poles import POLE_DTYPE
from polefuse.fusion.slots import RecordArray
from polefuse.fusion.tokens import MAX_VARIANCE
from polefuse.fusion.vehicle_boxes.evidence import EVIDENCE_DTYPE
from polefuse.fusion.vehicle_boxes.reference_points import REFERENCE_POINT_COUNT

_NOISE_FIELDS: Final = (
    *("scatter_sums_m2", "scatter_weights"),
    *("log_noise_scales", "noise_sample_counts"),
)
_BOX_FIELDS: Final = (
    *("reference_point", "sample_count", "log_likelihoods", "delayed_log_likelihood"),
    *("products_m2", "along_m2", "across_m"),
)
_POLE_RECORD: Final = np.dtype(
    [("key", "u8"), ("has_headings", "?"), *((name, POLE_DTYPE[name]) for name in _NOISE_FIELDS)]
).newbyteorder("<")
_INTERSECTION_RECORD: Final = np.dtype(
    [("key", "u8"), *((name, EVIDENCE_DTYPE[name]) for name in _BOX_FIELDS)]
).newbyteorder("<")


class LearnedSensors:
    """Packs and restores each pole's noise and use of headings, and each reference point.

    The noise is relative to the bundle, so it applies to the same pole with the same bundle_hash.
    The reference point comes from comparing poles, so it applies while their surveys are unchanged.
    Malformed content changes nothing.

    Attributes:
        model: It does the same for the model of existence.
    """

    def __init__(
        self,
        layout: SectorLayout,
        bundle_hash: str,
        poles: RecordArray,
        evidence: RecordArray,
        existence: ModelState,
    ) -> None:
        self._poles, self._evidence = poles, evidence
        self._has_headings = np.zeros(layout.pole_count, np.bool_)  # in any token so far
        bundle_key = int(bundle_hash[:16], 16)
        self._pole_keys = layout.pole_ids.astype(np.uint64) ^ np.uint64(bundle_key)
        rows = layout.pole_intersection_rows
        offsets_m = layout.pole_xy_m - layout.intersection_xy_m[rows]
        poses = np.rint(1000 * np.column_stack([offsets_m, layout.pole_heading_rad]))
        survey_keys = hash_rows(np.column_stack([layout.pole_ids, poses.astype(np.int64)]), "<u8")
        self._intersection_keys = np.zeros(layout.intersection_count, np.uint64)
        np.bitwise_xor.at(self._intersection_keys, rows, survey_keys)
        self.model = ModelHandover(existence, self._pole_keys, survey_keys)

    def record_headings(self, pole_rows: NDArray[np.int64], measurements: Measurements) -> None:
        """Record the poles that have a measured heading in one batch."""
        self._has_headings[pole_rows[measurements.heading_variance_rad2 < MAX_VARIANCE]] = True

    def find_intersections_without_headings(self) -> NDArray[np.bool_]:
        """Return, per intersection, whether its poles have tracked objects but sent no heading."""
        rows, all_rows = self._poles["intersection_row"], np.arange(len(self._evidence))
        has_samples = self._poles["noise_sample_counts"].any(axis=1)
        return np.isin(all_rows, rows[has_samples]) & ~np.isin(all_rows, rows[self._has_headings])

    def pack_state(self) -> tuple[bytes, bytes]:
        """Return the records of the poles, and those of the intersections."""
        poles = np.zeros(len(self._poles), _POLE_RECORD)
        poles["key"], poles["has_headings"] = self._pole_keys, self._has_headings
        for name in _NOISE_FIELDS:
            poles[name] = self._poles[name]
        intersections = np.zeros(len(self._evidence), _INTERSECTION_RECORD)
        intersections["key"] = self._intersection_keys
        for name in _BOX_FIELDS:
            intersections[name] = self._evidence[name]
        return poles.tobytes(), intersections.tobytes()

    def restore_state(self, pole_content: bytes, intersection_content: bytes) -> None:
        """Adopt the records of pack_state that apply."""
        if match := match_records(pole_content, _POLE_RECORD, self._pole_keys):
            rows, records = match
            self._has_headings[rows] = records["has_headings"]
            for name in _NOISE_FIELDS:
                self._poles[name][rows] = records[name]
        keys = self._intersection_keys
        if match := match_records(intersection_content, _INTERSECTION_RECORD, keys):
            rows, records = match
            points = records["reference_point"]  # Kernels use it as an unchecked index.
            if ((points >= 0) & (points < REFERENCE_POINT_COUNT)).all():
                for name in _BOX_FIELDS:
                    self._evidence[name][rows] = records[name]

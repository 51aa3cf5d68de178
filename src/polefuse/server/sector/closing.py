"""Decides when an owned frame closes: after a batch, once the close rule stops waiting."""

import math
from collections.abc import Mapping
from typing import Final

import numpy as np

from polefuse.constants import LATEST_CLOSE_NS, MILLISECOND_NS, SECOND_TAKEOVER_NS
from polefuse.server.sector.batching import (
    BATCH_INTERVAL_NS,
    RELAY_DELAY_NS,
    get_newest_batch_ns,
)
from polefuse.server.sector.collection import FrameCollection
from polefuse.server.sector.pipeline import SectorPipeline
from polefuse.wire.plan import Plan

# A receiver's batch can be this late, because its worker may be fusing another sector.
_RELAY_TIMEOUT_NS: Final = 15 * MILLISECOND_NS
# Until this offset from capture, a frame waits for the decision of its predecessor, from which
# its slots and evidence ages continue. Results are streamed in order, so waiting costs little.
_PREDECESSOR_TIMEOUT_NS: Final = 120 * MILLISECOND_NS
_LATEST_OFFSET_NS: Final = get_newest_batch_ns(LATEST_CLOSE_NS - RELAY_DELAY_NS, phase_ns=0)
# An owner that gets neither uploads nor relays may be unable to receive. It waits until even a
# slow standby has taken over, which would otherwise complete a proposal without tokens.
_LATEST_ISOLATED_OFFSET_NS: Final = (
    get_newest_batch_ns(SECOND_TAKEOVER_NS, phase_ns=0) + 2 * BATCH_INTERVAL_NS
)
_MIN_COMPLETE_FRACTION: Final = 0.25
assert _RELAY_TIMEOUT_NS < BATCH_INTERVAL_NS
assert _PREDECESSOR_TIMEOUT_NS <= LATEST_CLOSE_NS


class CloseTimer:
    """The close of the frame of collection, on the group clock.

    relayed_batches_ns is a live view of each peer's newest relayed batch.
    """

    def __init__(
        self, collection: FrameCollection, plan: Plan, relayed_batches_ns: Mapping[int, int]
    ) -> None:
        self.collection, self.plan = collection, plan
        self._latest_ns = collection.capture_ns + LATEST_CLOSE_NS
        self._first_batch_ns = collection.capture_ns + collection.plan.first_batch_offset_ns
        self.peers = [node for node in collection.plan.receivers if node != collection.owner_node]
        self._relayed_batches_ns = relayed_batches_ns

    def get_deadline_ns(self, decided_frame: int) -> int:
        """Return when check_close is due, given the newest decided frame."""
        deadline_ns = self.collection.batch_ns
        if self.collection.plan.is_shed:
            return deadline_ns
        if self._count_relays(deadline_ns) < len(self.peers):
            deadline_ns = max(deadline_ns, min(deadline_ns + _RELAY_TIMEOUT_NS, self._latest_ns))
        if decided_frame < self.collection.frame - 1:
            deadline_ns = max(deadline_ns, self.collection.capture_ns + _PREDECESSOR_TIMEOUT_NS)
        return deadline_ns

    def check_close(self, time_ns: int, pipeline: SectorPipeline, last_offset_ns: int) -> bool:
        """Return whether the frame closes; otherwise advance its batch_ns, up to last_offset_ns."""
        collection, capture_ns = self.collection, self.collection.capture_ns
        offset_ns = collection.batch_ns - capture_ns
        if self._is_isolated():
            if time_ns >= capture_ns + _LATEST_ISOLATED_OFFSET_NS:
                return True
            collection.batch_ns = get_newest_batch_ns(time_ns, capture_ns) + BATCH_INTERVAL_NS
            return False
        if last_offset_ns < _LATEST_OFFSET_NS and self._lacks_most_uploads():
            # In a sector-wide delay spike, a takeover does less harm than a frame without tokens.
            last_offset_ns = _LATEST_OFFSET_NS
        if time_ns >= capture_ns + last_offset_ns or collection.plan.is_shed:
            return True
        nominal_ns = offset_ns + RELAY_DELAY_NS
        wait_ns = pipeline.compute_close_offset_ns(collection, self.plan, nominal_ns) - nominal_ns
        if not collection.log and self.plan.byte_limits.any():
            # A new owner's close rule may not have seen a sector-wide delay spike yet.
            wait_ns = max(wait_ns, BATCH_INTERVAL_NS)
        if wait_ns > 0:
            offset_ns += math.ceil(wait_ns / BATCH_INTERVAL_NS) * BATCH_INTERVAL_NS
            collection.batch_ns = capture_ns + min(offset_ns, last_offset_ns)
        return wait_ns <= 0

    def _count_relays(self, batch_ns: int) -> int:
        return sum([self._relayed_batches_ns.get(node, 0) >= batch_ns for node in self.peers])

    def _is_isolated(self) -> bool:
        if not self.peers or self._count_relays(self._first_batch_ns):
            return False
        expected_count = np.count_nonzero(self.plan.byte_limits) / (len(self.peers) + 1)
        received_pole_count = sum(map(bool, self.collection.received_masks))
        return bool(received_pole_count < _MIN_COMPLETE_FRACTION * expected_count)

    def _lacks_most_uploads(self) -> bool:
        complete_count = np.count_nonzero(self.collection.find_complete_poles(self.plan))
        return bool(
            complete_count < _MIN_COMPLETE_FRACTION * np.count_nonzero(self.plan.byte_limits)
        )

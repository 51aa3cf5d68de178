"""Decides when a frame closes: at the first batch after which it is nearly complete."""

from collections.abc import Mapping
from typing import Final

from polefuse.constants import DEADLINE_NS, FRAME_PERIOD_NS, MILLISECOND_NS
from polefuse.planner.close_rule import LATEST_BATCH_NS, POLL_INTERVAL_NS
from polefuse.sector.collection import FrameCollection
from polefuse.sector.pipeline import SectorPipeline
from polefuse.wire.plan import Plan

# A receiver's batch can be this late, because its worker may be fusing another sector.
_RELAY_TIMEOUT_NS: Final = 15 * MILLISECOND_NS
_STRAGGLER_MARGIN_DIVISOR: Final = 3


class CloseTimer:
    """The close of the frame of collection by the replica on node. Times are on the group clock.

    delays_ns holds the one-way delay to each other receiver whose uploads this replica awaits.
    relayed_batches_ns is a live view of each peer's newest relayed batch. An owner that closes
    after latest_offset_ns from capture cannot commit on time.
    """

    def __init__(
        self,
        node: int,
        collection: FrameCollection,
        plan: Plan,
        delays_ns: Mapping[int, int],
        relayed_batches_ns: Mapping[int, int],
        latest_offset_ns: int,
    ) -> None:
        self._node, self.collection, self.plan = node, collection, plan
        self._latest_proposal_ns = collection.capture_ns + latest_offset_ns
        self._is_stalled = False  # no upload had arrived at the planned close
        self._delays_ns, self._relayed_batches_ns = delays_ns, relayed_batches_ns
        self._first_batch_ns = collection.batch_ns
        is_owner = collection.owner_node == node  # Only an owner leaves time for a takeover.
        last_offset_ns = collection.plan.last_batch_offset_ns if is_owner else LATEST_BATCH_NS
        self._last_batch_ns = collection.capture_ns + last_offset_ns
        # Uploads without which no intersection abstains are worth less risk of a late commit.
        margin_ns = (DEADLINE_NS - collection.quorum_offset_ns) // _STRAGGLER_MARGIN_DIVISOR
        quorum_close_ns = collection.capture_ns + collection.quorum_offset_ns
        self._straggler_end_ns = quorum_close_ns - margin_ns
        if is_owner:  # A slow quorum shortens the wait for stragglers, but not the usual one.
            latest_batch_ns = max(quorum_close_ns - POLL_INTERVAL_NS, collection.batch_ns)
            collection.is_shortened = latest_batch_ns < self._last_batch_ns
            self._last_batch_ns = min(self._last_batch_ns, latest_batch_ns)
        # The receivers relay to the owner, until a standby that takes over asks them.
        self._has_asked = is_owner or not delays_ns
        self._poll_ns: int | None = None if self._has_asked else 0
        self.is_request_due = False

    def get_deadline_ns(self, previous_frame: int) -> int:
        """Return when check_close is due, given the newest frame decided or proposed here."""
        deadline_ns = batch_ns = self._first_batch_ns
        if self._poll_ns is not None:
            return self._poll_ns
        for node, delay_ns in self._delays_ns.items():
            if self._relayed_batches_ns.get(node, 0) < batch_ns:
                deadline_ns = max(deadline_ns, batch_ns + delay_ns + _RELAY_TIMEOUT_NS)
        if previous_frame < self.collection.frame - 1:
            # Its slots and evidence ages continue from that frame, which is also streamed first.
            deadline_ns = max(deadline_ns, self.collection.capture_ns + FRAME_PERIOD_NS // 2)
        return deadline_ns

    def check_close(self, time_ns: int, pipeline: SectorPipeline, is_abstaining: bool) -> bool:
        """Return whether the frame closes. If not, is_request_due announces its new batch_ns.

        is_abstaining says that the newest decided outcome has no result.
        """
        collection, nodes = self.collection, self._list_reporting_nodes()
        if not self._has_asked:
            self._has_asked, self.is_request_due, self._poll_ns = True, True, None
            request_ns = time_ns + max(self._delays_ns.values())
            # A late takeover has no time for a long round trip.
            if request_ns < max(self._last_batch_ns, time_ns + POLL_INTERVAL_NS):
                self._first_batch_ns = collection.batch_ns = max(collection.batch_ns, request_ns)
                return False
            self._delays_ns, nodes = {}, []
        # A receiver that delivers nothing while the others are complete has lost its poles.
        source_count = len(collection.find_delivering_nodes(self._node))
        share = min(source_count / len(collection.plan.receivers), 1.0)
        delay_ns = max([POLL_INTERVAL_NS // 2, *self._delays_ns.values()])
        latest_ns = self._last_batch_ns + delay_ns
        needs_decision = pipeline.needs_decision(collection, self.plan)
        # If the uplink was already down, a standby has no uploads either.
        may_lack_evidence = needs_decision if source_count else not is_abstaining
        is_alone = collection.owner_node == self._node and not nodes
        if is_alone and (may_lack_evidence or self._is_stalled):
            # If it cannot receive, its abstains must not precede a takeover. If it is the only
            # receiver, no takeover could fuse the uploads that a network stall delays.
            self._is_stalled |= time_ns >= latest_ns and not self._delays_ns
            latest_ns = max(latest_ns, self._latest_proposal_ns)
        if time_ns >= latest_ns:
            return True
        if is_shortened := time_ns >= self._straggler_end_ns:
            share = 0.0
        if not needs_decision and pipeline.is_nearly_complete(collection, self.plan, share):
            collection.is_shortened |= is_shortened
            return True
        self._poll_ns = min(time_ns + POLL_INTERVAL_NS, latest_ns)
        batch_ns = min(time_ns + delay_ns, self._last_batch_ns)
        # A replica that hears no receiver may be cut off, and must not hold back a takeover.
        self.is_request_due = batch_ns > collection.batch_ns and bool(nodes or not self._delays_ns)
        collection.batch_ns = batch_ns
        return False

    def _list_reporting_nodes(self) -> list[int]:
        batches_ns = self._relayed_batches_ns
        return [node for node in self._delays_ns if batches_ns.get(node, 0) >= self._first_batch_ns]

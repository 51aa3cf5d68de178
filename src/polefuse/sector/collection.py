"""The authenticated uploads of one frame, from the decision of its plan until they expire."""

from collections.abc import Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from polefuse.constants import DEADLINE_NS
from polefuse.sector.frame_plan import FramePlan, GrantSet
from polefuse.wire.plan import Plan
from polefuse.wire.reassembly import list_sender_rows
from polefuse.wire.upload_batch import UploadBatch, parse_upload_log


class FrameCollection(msgspec.Struct, eq=False, gc=False):
    """The grants and the upload log of a frame: see polefuse.wire.reassembly."""

    frame: int
    capture_ns: int
    plan: FramePlan
    owner_node: int
    is_owned: bool = False  # by this incarnation, not an earlier one of the same node
    pole_ids: Sequence[int] = ()  # by row
    grant_sets: Sequence[GrantSet] = ()  # the frame grants, and the known windows that cover frame
    batch_ns: int = 0  # the batch after which the owner next considers closing the frame
    is_shed: bool = False  # by its plan or by this replica, so its uploads are not opened
    close_ns: int = 0  # when this replica has closed the frame, if it has
    quorum_offset_ns: int = DEADLINE_NS  # the last close that the owner's measured commits allow
    is_shortened: bool = False  # a slow quorum has shortened its wait for uploads
    is_provisional: bool = False  # its plan is not decided, so it continues the previous one
    is_closed: bool = False  # this replica has proposed the frame, or learned its decision
    log: bytearray = msgspec.field(default_factory=bytearray)
    # Per row, a 64-bit word with a bit per ordinal.
    received_masks: bytearray = msgspec.field(default_factory=bytearray)
    # The parts of log that came from poles.
    direct_logs: list[bytes] = msgspec.field(default_factory=list)
    _relayed_logs: dict[int, bytes] = msgspec.field(default_factory=dict)  # by node
    _taken_bytes: int = 0
    _batch: UploadBatch | None = None

    def __post_init__(self) -> None:
        self.batch_ns = self.capture_ns + self.plan.first_batch_offset_ns
        self.is_shed = self.plan.is_shed
        self.received_masks = bytearray(8 * len(self.pole_ids))

    @property
    def has_arrivals(self) -> bool:
        """Whether log has grown since the last take_batch."""
        return len(self.log) > self._taken_bytes

    def adopt_uploads(self, provisional: "FrameCollection") -> None:
        """Continue from provisional, which has stood in for this collection."""
        self.is_closed, self.received_masks = provisional.is_closed, provisional.received_masks
        self.is_shed |= provisional.is_shed
        self.log, self.direct_logs = provisional.log, provisional.direct_logs
        self._relayed_logs = provisional._relayed_logs
        self.batch_ns = max(self.batch_ns, provisional.batch_ns)

    def add_direct_log(self, log: bytes) -> None:
        """Append uploads that came from poles."""
        self.direct_logs.append(log)
        self.log += log

    def add_relayed_log(self, node: int, log: bytes) -> None:
        """Append uploads that came through the replica on node."""
        self._relayed_logs[node] = self._relayed_logs.get(node, b"") + log
        self.log += log

    def find_delivering_nodes(self, local_node: int) -> set[int]:
        """Return the nodes through which an upload has come to the replica on local_node."""
        return self._relayed_logs.keys() | ({local_node} if self.direct_logs else set())

    def list_delivered_rows(self, local_node: int, plan: Plan) -> dict[int, NDArray[np.int64]]:
        """Return the pole rows of the uploads that came through each of find_delivering_nodes."""
        rows = {
            node: list_sender_rows(log, len(plan.byte_limits))
            for node, log in self._relayed_logs.items()
        }
        if self.direct_logs:
            rows[local_node] = np.frombuffer(self.received_masks, np.int64).nonzero()[0]
        return rows

    def find_heard_poles(self, plan: Plan) -> NDArray[np.bool_]:
        """Return, per pole, whether any of its data has arrived."""
        return self._parse_log(plan).has_body

    def take_batch(self, plan: Plan) -> UploadBatch:
        """Parse, under the grants of plan, what was added since the previous call."""
        batch = self._parse_log(plan)
        self._taken_bytes, self._batch = len(self.log), None
        return batch

    def _parse_log(self, plan: Plan) -> UploadBatch:
        if self._batch is None or len(self._batch.log) < len(self.log):
            self._batch = parse_upload_log(self.log, self._taken_bytes, plan)
        return self._batch

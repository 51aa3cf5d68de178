"""The state that all replicas of one worker share."""

from dataclasses import dataclass, field
from typing import Final

from polefuse.constants import SECOND_NS
from polefuse.replication.copy_budget import CopyBudget
from polefuse.replication.limits import NEVER_NS

# No frame waits for a worker that has only standbys, so a copy may use this much more of its CPU.
_STANDBY_EXTRA_SHARE: Final = 0.3
_PRIMARY_HOLD_NS: Final = 2 * SECOND_NS


@dataclass(slots=True)
class WorkerLoad:
    """The runtime sets cpu_share to the fraction of recent time in which the worker was busy."""

    cpu_share: float = 0.0
    primary_ns: int = -NEVER_NS  # when one of its replicas was last the owner or first in priority
    copy_budget: CopyBudget = field(default_factory=CopyBudget)

    def compute_receiver_share(self, now_ns: int) -> float:
        """Return the CPU share that limits a copy to this worker."""
        has_primary = now_ns < self.primary_ns + _PRIMARY_HOLD_NS
        return self.cpu_share if has_primary else self.cpu_share - _STANDBY_EXTRA_SHARE

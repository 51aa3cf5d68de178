"""The state that all replicas of one worker share."""

from dataclasses import dataclass, field

from polefuse.replication.copy_budget import CopyBudget


@dataclass(slots=True)
class WorkerLoad:
    """The runtime sets cpu_share to the fraction of recent time in which the worker was busy."""

    cpu_share: float = 0.0
    copy_budget: CopyBudget = field(default_factory=CopyBudget)

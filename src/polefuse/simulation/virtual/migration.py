"""The administrator's part of a site change, for one shard in virtual time."""

from collections import deque
from collections.abc import Callable, Mapping

from msgspec.structs import replace

from polefuse.config.migration import plan_next_step
from polefuse.config.site import Sector, Site
from polefuse.constants import MILLISECOND_NS
from polefuse.simulation.scheduler import Scheduler
from polefuse.simulation.sector_context import SectorContext
from polefuse.simulation.virtual.replica_process import ReplicaProcess

_POLL_INTERVAL_NS = 250 * MILLISECOND_NS


class SectorMigration:
    """Moves site, which lists this shard only, towards each target. apply_site follows a step."""

    def __init__(
        self,
        context: SectorContext,
        scheduler: Scheduler,
        processes: Mapping[int, ReplicaProcess],
        apply_site: Callable[[], None],
    ) -> None:
        def select_sector(site: Site) -> Site:
            return replace(site, sectors=tuple(s for s in site.sectors if s.id == context.shard.id))

        self.site = select_sector(context.history.initial)
        self.pending_targets: deque[Site] = deque()
        self._scheduler = scheduler
        self._processes = processes
        self._apply_site = apply_site
        for offset_ns, target, _ in context.history.changes:
            scheduler.call_at(context.start_ns + offset_ns, self._add_target, select_sector(target))

    def list_members(self) -> list[int]:
        """Return the nodes of the sector's replicas in priority order."""
        return [replica.node for sector in self.site.sectors for replica in sector.replicas]

    def list_hosts(self) -> list[int]:
        """Return the members, followed by the nodes of retiring replicas."""
        retiring = [replica.node for sector in self.site.sectors for replica in sector.retiring]
        return self.list_members() + retiring

    def _add_target(self, target: Site) -> None:
        if self.site.sectors:
            self._change_uplink(target.sectors[0])
        if self.pending_targets and target.destroyed_node_ids != self.site.destroyed_node_ids:
            # As with --destroyed, the replacement does not wait for the move in progress.
            self.pending_targets = deque([target])
            if step := plan_next_step(self.site, target, migrating_ids={target.sectors[0].id}):
                self.site = step
                self._apply_site()
            return
        self.pending_targets.append(target)
        if len(self.pending_targets) == 1:
            self._advance_migration()

    def _change_uplink(self, target: Sector) -> None:
        """Apply the budget and poles of target. Their commands wait for no move and no fault."""

        def change_site(site: Site) -> Site:
            sector = replace(
                site.sectors[0],
                budget_mbit_s=target.budget_mbit_s,
                intersections=target.intersections,
                joined_sectors=target.joined_sectors,
            )
            return replace(site, sectors=(sector,))

        self.pending_targets = deque(map(change_site, self.pending_targets))
        if step := plan_next_step(self.site, change_site(self.site), migrating_ids={target.id}):
            self.site = step
            self._apply_site()

    def _advance_migration(self) -> None:
        if all(map(self._is_settled, self._processes.values())):
            if step := plan_next_step(self.site, self.pending_targets[0]):
                self.site = step
                self._apply_site()
            else:
                self.pending_targets.popleft()
        if self.pending_targets:
            poll_ns = self._scheduler.now_ns + _POLL_INTERVAL_NS
            self._scheduler.call_at(poll_ns, self._advance_migration)

    def _is_settled(self, process: ReplicaProcess) -> bool:
        if process.faults.is_isolated:
            return True
        status = process.replica.get_status(process.read_clock()).replica
        if process.node not in self.list_members():
            return status.is_retired
        is_copying = self.list_hosts() != self.list_members() and status.missing_frame_count > 0
        return status.is_ready and not status.is_reconfiguring and not is_copying

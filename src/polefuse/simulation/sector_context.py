"""What every simulated component of one radio sector needs to know about the run."""

import time
from dataclasses import dataclass
from functools import cached_property

from polefuse.codec.bundle import ModelBundle
from polefuse.codec.bundle_archive import unpack_bundle
from polefuse.config.geography import build_layout
from polefuse.config.layout import SectorLayout
from polefuse.config.site import HELLO_PERIOD_STEP, Sector, Site
from polefuse.constants import FRAME_PERIOD_NS, MILLISECOND_NS
from polefuse.simulation.scenario import WARM_UP_FRAMES, Scenario
from polefuse.simulation.scheduler import NEVER_NS
from polefuse.simulation.site_history import SiteHistory

# The run continues this long after the last recorded capture, so that late outcomes are recorded.
DRAIN_NS = 500 * MILLISECOND_NS
_ATTACH_HELLO_COUNT = 3
# With a long hello period, a pole is silent for this long after it boots.
_BOOT_QUIET_NS = 3_100 * MILLISECOND_NS


@dataclass(frozen=True, eq=False)
class SectorContext:
    scenario: Scenario
    history: SiteHistory
    sector: Sector  # a radio sector of history.complete
    shard: Sector  # that contains it
    layout: SectorLayout  # of sector
    bundle: ModelBundle
    shard_pole_keys: dict[int, bytes]  # by pole ID
    warm_up_frame: int  # the first frame of the warm-up
    is_recorded: bool  # false: the run has no recorded frames and no end
    clock_offset_ns: int = 0  # the replica group's clock minus this machine's
    is_remote: bool = False  # the nodes have an operator, who may move the sector's replicas

    def read_time_ns(self) -> int:
        """Return the real time on the clock of the sector's replica group."""
        return time.time_ns() + self.clock_offset_ns

    @property
    def site(self) -> Site:
        return self.history.complete

    @property
    def power_on_ns(self) -> int:
        """The Unix time at which the poles start to send hellos."""
        return self.start_ns - compute_attach_ns(self.sector)

    @property
    def start_ns(self) -> int:
        """The Unix time from which event offsets are measured. It is equal in all sectors."""
        return self.warm_up_frame * FRAME_PERIOD_NS

    @property
    def end_ns(self) -> int:
        """The Unix time at which the final reread starts. It is equal in all sectors."""
        if not self.is_recorded:
            return NEVER_NS
        return self.recorded_frames.stop * FRAME_PERIOD_NS + DRAIN_NS

    @cached_property
    def pole_keys(self) -> dict[int, bytes]:
        return {pole.id: self.shard_pole_keys[pole.id] for pole in self.sector.poles}

    @cached_property
    def first_pole_row(self) -> int:
        """The row of its first pole in the shard. Scenarios add poles only after the last."""
        return self.shard.poles.index(self.sector.poles[0])

    @cached_property
    def rollouts(self) -> list[tuple[int, ModelBundle]]:
        """The Unix time and the bundle of each set_bundle event."""
        return [
            (self.start_ns + change.offset_ns, unpack_bundle(change.bundle_archive))
            for change in self.history.changes
            if change.bundle_archive
        ]

    @cached_property
    def recorded_frames(self) -> range:
        first_frame = self.warm_up_frame + WARM_UP_FRAMES
        frame_count = self.scenario.recorded_frame_count if self.is_recorded else 0
        return range(first_frame, first_frame + frame_count)


def compute_attach_ns(sector: Sector) -> int:
    """Return how long before the warm-up the poles start, so that every replica has heard them."""
    quiet_ns = _BOOT_QUIET_NS if sector.hello_period > HELLO_PERIOD_STEP else 0
    return quiet_ns + _ATTACH_HELLO_COUNT * sector.hello_period * FRAME_PERIOD_NS


def build_contexts(
    scenario: Scenario,
    history: SiteHistory,
    bundle: ModelBundle,
    pole_keys: dict[int, bytes],
    warm_up_frame: int,
    *,
    is_recorded: bool = True,
) -> list[SectorContext]:
    """Return the context of each radio sector."""
    return [
        SectorContext(
            scenario,
            history,
            sector,
            shard,
            build_layout(history.complete.resolve_ranges(sector)),
            bundle,
            {pole.id: pole_keys[pole.id] for pole in shard.poles},
            warm_up_frame,
            is_recorded,
        )
        for shard in history.complete.sectors
        for sector in shard.radio_sectors
    ]

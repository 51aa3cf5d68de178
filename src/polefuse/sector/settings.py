"""A sector's part of the site file, and its form inside a configuration epoch."""

import functools
from dataclasses import dataclass, replace

import msgspec
import numpy as np
from numpy.typing import NDArray

from polefuse.config.geography import build_layout
from polefuse.config.layout import SectorLayout
from polefuse.config.pole_file import ReplicaAddress, list_replica_addresses
from polefuse.config.site import Sector, Site, merge_sectors
from polefuse.results.packing import pack_abstain, unpack_outcome
from polefuse.results.tables import AbstainReason
from polefuse.sector.budgets import RadioBudget, list_hello_bytes
from polefuse.storage.values import Epoch, EpochSettings
from polefuse.wire.sizes import compute_extra_header_bytes


@dataclass(frozen=True)
class SectorSettings:
    """Everything that the replicas of a sector must agree on for a frame."""

    revision: int
    sector: Sector
    addresses: tuple[ReplicaAddress, ...]  # in priority order
    policy: str
    routing: str
    site_first_frame: int
    retention_frames: int
    destroyed_nodes: tuple[int, ...]

    @functools.cached_property
    def layout(self) -> SectorLayout:
        return build_layout(self.sector)

    @functools.cached_property
    def is_empty(self) -> bool:
        """Whether the sector has only the intersection that fill_empty_sector adds."""
        return self.sector.intersections[0].id in self.sector.removed_intersection_ids

    @functools.cached_property
    def members(self) -> tuple[int, ...]:
        return tuple(address.node for address in self.addresses)

    @functools.cached_property
    def pole_ids(self) -> list[int]:
        return [pole.id for pole in self.sector.poles]

    @functools.cached_property
    def pole_poses(self) -> dict[int, tuple[float, float, float]]:
        """By pole ID: the latitude, the longitude and heading_deg."""
        poles = self.sector.poles
        return {pole.id: (pole.latitude, pole.longitude, pole.heading_deg) for pole in poles}

    @functools.cached_property
    def extra_header_bytes(self) -> int:
        return compute_extra_header_bytes(address.host for address in self.addresses)

    @functools.cached_property
    def budgets(self) -> tuple[RadioBudget, ...]:
        """One for each of layout.radio_layouts."""
        budgets: list[RadioBudget] = []
        for sector in self.sector.radio_sectors:
            if sector.intersections:
                first_row = budgets[-1].rows.stop if budgets else 0
                budgets.append(RadioBudget(sector, first_row, self.extra_header_bytes))
        return tuple(budgets)

    @functools.cached_property
    def has_spare_hellos(self) -> bool:
        return any(budget.hello_stride > 1 for budget in self.budgets)

    def compute_spare_hello_bytes(self, frame: int) -> NDArray[np.int64]:
        """Return RadioBudget.compute_spare_hello_bytes for all poles."""
        return np.concatenate([budget.compute_spare_hello_bytes(frame) for budget in self.budgets])

    def limit_budget(self, target: "SectorSettings") -> "SectorSettings":
        """Return these settings with each budget of a later target that is lower.

        Granting less is safe without an epoch, which would wait for a member that is down. The
        poles that target adds may run meanwhile, so the budget also leaves room for their hellos.
        """
        if target.revision <= self.revision:
            return self
        targets = {item.id: item for item in target.sector.radio_sectors}
        sectors = []
        for old in self.sector.radio_sectors:
            new = targets.get(old.id, old)
            lower = min(old, new, key=lambda sector: sector.budget_mbit_s)
            added_ids = np.setdiff1d(new.used_pole_ids, old.used_pole_ids)
            hello_bytes = list_hello_bytes(added_ids, new.hello_period, target.extra_header_bytes)
            budget_mbit_s = lower.budget_mbit_s * max(1 - max(hello_bytes) / lower.budget_bytes, 0)
            sectors.append(msgspec.structs.replace(old, budget_mbit_s=budget_mbit_s))
        if tuple(sectors) == self.sector.radio_sectors:
            return self
        return replace(self, sector=merge_sectors(sectors)[0])

    def owns_epochs(self, epochs: list[Epoch]) -> bool:
        """Return whether the non-empty epochs are those of this site and sector."""
        sector = decode_settings(epochs[-1].configuration).sector
        return (epochs[0].first_frame, sector.id) == (self.site_first_frame, self.sector.id)

    def build_abstain(self, model_hash: str, reason: AbstainReason) -> bytes:
        """Return the outcome in which every intersection abstains. With is_empty it has no rows."""
        ids = self.layout.intersection_ids
        return pack_abstain(
            model_hash, self.layout.phase_ns, ids[:0] if self.is_empty else ids, reason
        )

    def build_configuration(self, model_hash: str) -> EpochSettings:
        """Return the configuration from whose payload decode_settings restores these settings."""
        return EpochSettings(
            revision=self.revision,
            members=self.members,
            budget_bytes=self.sector.total_budget_bytes,
            retention_frames=self.retention_frames,
            outage_outcome=self.build_abstain(model_hash, AbstainReason.OUTAGE),
            payload=msgspec.msgpack.encode(self),
            destroyed_nodes=self.destroyed_nodes,
        )


def build_sector_settings(site: Site, sector: Sector) -> SectorSettings:
    """Return the settings of sector in site."""
    return SectorSettings(
        revision=site.revision,
        sector=site.resolve_ranges(sector),
        addresses=list_replica_addresses(site, sector),
        policy=site.policy,
        routing=site.routing,
        site_first_frame=site.first_frame,
        retention_frames=site.retention_frames,
        destroyed_nodes=site.destroyed_node_ids,
    )


def decode_settings(configuration: EpochSettings) -> SectorSettings:
    """Invert SectorSettings.build_configuration."""
    return msgspec.msgpack.decode(configuration.payload, type=SectorSettings)


@functools.lru_cache
def build_outage(configuration: EpochSettings) -> bytes:
    """Return its outage outcome, without the row that version 0.2.0 gave an empty sector."""
    if not (configuration.payload and (settings := decode_settings(configuration)).is_empty):
        return configuration.outage_outcome
    model_hash = unpack_outcome(configuration.outage_outcome).model_hash
    return settings.build_abstain(model_hash, AbstainReason.OUTAGE)

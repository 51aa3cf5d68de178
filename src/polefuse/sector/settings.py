"""A sector's part of the site file, and its form inside a configuration epoch."""

import functools
from dataclasses import dataclass, replace

import msgspec
import numpy as np
from numpy.typing import NDArray

from polefuse.config.geography import build_layout
from polefuse.config.layout import SectorLayout
from polefuse.config.placement import choose_hello_period
from polefuse.config.pole_file import ReplicaAddress, list_replica_addresses
from polefuse.config.site import Sector, Site
from polefuse.results.packing import pack_abstain, unpack_outcome
from polefuse.results.tables import AbstainReason
from polefuse.storage.values import Epoch, EpochSettings
from polefuse.wire.hello import KEEPALIVE_STRIDE, compute_hello_bytes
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
    def extra_header_bytes(self) -> int:
        return compute_extra_header_bytes(address.host for address in self.addresses)

    @functools.cached_property
    def hello_bytes(self) -> list[int]:
        """The wire bytes of all poles' hellos in a frame, by frame modulo the hello period.

        A removed pole is included: it has no valid key, so nothing can tell it to stop.
        """
        return self._list_hello_bytes(np.array(self.sector.used_pole_ids))

    @functools.cached_property
    def pole_share_bytes(self) -> int:
        """The byte limit that all poles can have in the same frame, whichever frame it is."""
        return max(self.sector.budget_bytes - max(self.hello_bytes), 0) // len(self.pole_ids)

    @functools.cached_property
    def hello_stride(self) -> int:
        """The hello slots per slot that a pole with grants needs; over 1 after a lower budget.

        It is a power of two, so the slots that it keeps are among those of keep-alive hellos.
        """
        ratio = max(choose_hello_period(self.sector) // self.sector.hello_period, 1)
        return 1 << ratio.bit_length() - 1

    def compute_spare_hello_bytes(
        self, frame: int, pole_ids: NDArray[np.int64]
    ) -> NDArray[np.int64]:
        """Return the bytes of each pole's hello in frame, if an upload may take its place."""
        period = self.sector.hello_period
        slot_bytes = compute_hello_bytes(pole_ids, frame, period, self.extra_header_bytes)
        # The reservation for IPv6 can exceed a budget that holds the hellos of IPv4.
        slot_bytes = (
            slot_bytes
            * self.sector.budget_bytes
            // max(*self.hello_bytes, self.sector.budget_bytes)
        )
        # Neighbouring poles keep different keep-alive slots, which would be in consecutive frames.
        slots = (frame + pole_ids) // period + KEEPALIVE_STRIDE * pole_ids
        return np.where(slots % self.hello_stride, slot_bytes, 0)

    def get_hello_bytes(self, frame: int) -> int:
        """Return the wire bytes that hellos may take in frame."""
        return self.hello_bytes[frame % self.sector.hello_period]

    def compute_available_bytes(self, frame: int) -> int:
        """Return the wire bytes that the grants of frame may total."""
        return max(self.sector.budget_bytes - self.get_hello_bytes(frame), 0)

    def limit_budget(self, target: "SectorSettings") -> "SectorSettings":
        """Return these settings with the budget of a later target, if that is lower.

        Granting less is safe without an epoch, which would wait for a member that is down. The
        poles that target adds may run meanwhile, so the budget also leaves room for their hellos.
        """
        if target.revision <= self.revision:
            return self
        lower = min(self.sector, target.sector, key=lambda sector: sector.budget_mbit_s)
        added_ids = np.setdiff1d(target.sector.used_pole_ids, self.sector.used_pole_ids)
        hello_bytes = max(target._list_hello_bytes(added_ids))
        budget_mbit_s = lower.budget_mbit_s * max(1 - hello_bytes / lower.budget_bytes, 0)
        if budget_mbit_s == self.sector.budget_mbit_s:
            return self
        return replace(
            self, sector=msgspec.structs.replace(self.sector, budget_mbit_s=budget_mbit_s)
        )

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
            budget_bytes=self.sector.budget_bytes,
            retention_frames=self.retention_frames,
            outage_outcome=self.build_abstain(model_hash, AbstainReason.OUTAGE),
            payload=msgspec.msgpack.encode(self),
            destroyed_nodes=self.destroyed_nodes,
        )

    def _list_hello_bytes(self, pole_ids: NDArray[np.int64]) -> list[int]:
        period = self.sector.hello_period
        return [
            int(compute_hello_bytes(pole_ids, frame, period, self.extra_header_bytes).sum())
            for frame in range(period)
        ]


def build_sector_settings(site: Site, sector: Sector) -> SectorSettings:
    """Return the settings of sector in site."""
    return SectorSettings(
        revision=site.revision,
        sector=sector,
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

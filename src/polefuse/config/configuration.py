"""The settings that the nodes of a running site share, and the rules for changing them."""

import hmac
import secrets
from typing import Final

from msgspec import UNSET
from msgspec.structs import replace

from polefuse.config.access import AccessList
from polefuse.config.geography import validate_distances
from polefuse.config.revisions import (
    choose_revision,
    compute_checksum,
    descends_from,
    find_restored_revision,
    hash_content,
    is_decided,
    seal_restored_revision,
    seal_revision,
)
from polefuse.config.revocations import Revocations
from polefuse.config.site import MapHash, Record, Routing, Sector, Site
from polefuse.config.site_validation import validate_new_host, validate_site
from polefuse.constants import REPLICA_COUNT
from polefuse.errors import InputError

KEY_PROOF_HEADER: Final = "Polefuse-Key-Proof"
# Above the revisions of any site that has never been restored, whatever the clock reads.
_FIRST_RESTORE_REVISION: Final = 1_000_000
# Applies if the clock is behind that of an earlier restore.
_FALLBACK_REVISION_STEP: Final = 10_000


class Configuration(Record, frozen=True):
    """A site file and an access list, each with its own revision."""

    site: Site
    access: AccessList

    @property
    def is_decided(self) -> bool:
        return is_decided(self.site) and is_decided(self.access)

    def compute_checksum(self) -> str:
        """Return the checksum of both documents."""
        return hash_content((compute_checksum(self.site) + compute_checksum(self.access)).encode())

    def descends_from(self, other: "Configuration") -> bool:
        """Return whether both documents are those of other, or follow them."""
        return descends_from(self.site, other.site) and descends_from(self.access, other.access)

    def start_generation(
        self, access: AccessList, frame: int, site: Site | None = None
    ) -> "Configuration":
        """Return the first configuration of a new generation, with the content of access and site.

        Frames pass faster than changes are decided, so a revision that grows with the current
        frame also exceeds those of the generations of which this configuration has no record.
        """
        revision = _FIRST_RESTORE_REVISION + max(frame - self.site.first_frame, 0)
        highest_revision = max(self.site.revision, self.access.revision)
        if revision <= highest_revision + 1:
            revision = highest_revision + _FALLBACK_REVISION_STEP
        site = replace(site or self.site, generation=secrets.token_hex(8), settings_revision=UNSET)
        return Configuration(
            seal_restored_revision(site, self.site, revision),
            seal_restored_revision(access, self.access, revision),
        )

    def seal_documents(self) -> "Configuration":
        """Return this configuration, declared as decided."""
        return Configuration(
            self.site if is_decided(self.site) else seal_revision(self.site),
            self.access if is_decided(self.access) else seal_revision(self.access),
        )


class SharedConfiguration(Record, frozen=True, omit_defaults=True):
    """A Configuration as nodes and commands exchange it, with the revocations that it may lack."""

    site: Site
    access: AccessList
    revocations: Revocations | None = None

    @property
    def configuration(self) -> Configuration:
        return Configuration(self.site, self.access)


class RestoreRequest(Record, frozen=True):
    """Moves a node, and its data directory, to the new generation of configuration."""

    configuration: Configuration
    # The generations that the command has found on the disks. Another one is a concurrent restore.
    replaced_generations: frozenset[str]


class SectorEpoch(Record, frozen=True, omit_defaults=True):
    """The newest settings that a sector's replicas have decided, from that site revision."""

    revision: int
    sector: Sector
    retention_frames: int
    node_ids: frozenset[int]  # that this epoch or an earlier one names
    map_hash: MapHash | None = None  # of the sector's map at map_revision, if it had one
    map_revision: int = 0  # of the site; 0 if the data directory has no index of its maps
    routing: Routing = "pair"


def derive_node_token(root_key: bytes) -> str:
    """Return the bearer token with which nodes read each other's configuration."""
    return hmac.digest(root_key, b"polefuse node token", "sha256").hex()


def derive_key_proof(node_token: str) -> str:
    """Return the value of KEY_PROOF_HEADER that proves possession of node_token's root key."""
    return hmac.digest(node_token.encode(), b"polefuse key proof", "sha256").hex()


def require_same_site(current: Site, offered: Site) -> None:
    """Raise InputError unless both are revisions of one site."""
    for key in ("created_at", "id"):
        if (value := getattr(offered, key)) != getattr(current, key):
            raise InputError(
                f"{key} = {value} belongs to another site; this one has {getattr(current, key)}"
            )


def find_restore_frame(site: Site) -> int:
    """Return the frame that start_generation got for site, or a later one after a clock error."""
    return site.first_frame + find_restored_revision(site) - _FIRST_RESTORE_REVISION


def is_older_generation(site: Site, other: Site) -> bool:
    """Return whether a restore that other descends from has replaced the generation of site."""
    return site.generation != other.generation and site.revision < other.revision


def merge_configurations(current: Configuration, offered: Configuration) -> Configuration:
    """Return the newer site and the newer access list. Raise InputError if they conflict."""
    require_same_site(current.site, offered.site)
    site = choose_revision(current.site, offered.site)
    if site is not current.site:
        validate_site(site)
    return Configuration(site, choose_revision(current.access, offered.access))


def validate_successor(current: Configuration, successor: Configuration) -> None:
    """Raise InputError unless successor is one valid change after current."""
    site_step = successor.site.revision - current.site.revision
    access_step = successor.access.revision - current.access.revision
    if site_step + access_step != 1 or not (
        current.is_decided and successor.is_decided and successor.descends_from(current)
    ):
        raise InputError(
            f"expected the successor of site revision {current.site.revision} and access revision "
            f"{current.access.revision}"
        )
    if not site_step:
        return
    validate_change(current.site, successor.site)
    members = {sector.id: set(sector.node_ids) for sector in current.site.sectors}
    for sector in successor.site.sectors:
        if len(members.get(sector.id, set()) - set(sector.node_ids)) > 1:
            raise InputError(f"sector {sector.id}: one revision may replace only one replica")


def validate_change(current: Site, target: Site) -> None:
    """Raise InputError if a running site cannot move from current to target."""
    validate_site(target)
    for key in ("created_at", "id", "generation", "bundle", "policy"):
        if getattr(current, key) != getattr(target, key):
            raise InputError(f"{key} cannot change while the site is running")
    _validate_node_changes(current, target)
    target_sectors = {sector.id: sector for sector in target.radio_sectors}
    for sector in current.radio_sectors:
        if sector.id not in target_sectors:
            raise InputError(f"sector {sector.id} cannot be removed while the site is running")
        _validate_sector_change(sector, target_sectors[sector.id])
    _validate_zone_changes(current, target)
    previous = {sector.id: sector.intersections for sector in current.sectors}
    for sector in target.sectors:
        if sector.intersections != previous.get(sector.id):
            for item in set(sector.intersections) - set(previous.get(sector.id, ())):
                validate_distances(item, sector.intersections[0])


def _validate_zone_changes(current: Site, target: Site) -> None:
    """Refuse a move that costs a sector a zone. Assigning zones may reveal that it has too few."""
    zones = {node.zone for node in target.nodes}
    for link in set(target.zone_links) - set(current.zone_links):
        if unknown_zones := set(link.zones) - zones:
            raise InputError(f"zone_links names {min(unknown_zones)!r}, which is no node's zone")
    domains = {node.id: node.failure_domain for node in current.nodes + target.nodes}
    counts = {item.id: len({domains[node] for node in item.node_ids}) for item in current.sectors}
    for sector in target.sectors:
        if len({domains[node] for node in sector.node_ids}) < counts.get(sector.id, REPLICA_COUNT):
            raise InputError(
                f"sector {sector.id}: replicas must be in {REPLICA_COUNT} different zones"
            )


def _validate_node_changes(current: Site, target: Site) -> None:
    # A removed node's certificate stays valid, and a destroyed node's votes are forgotten.
    for key in ("removed_node_ids", "destroyed_node_ids"):
        if missing_ids := set(getattr(current, key)) - set(getattr(target, key)):
            raise InputError(f"{key} must keep {min(missing_ids)}; node IDs are never reused")
    current_ids = {node.id for node in current.nodes}
    former_ids = {*current_ids, *current.removed_node_ids, *current.destroyed_node_ids}
    for key in ("removed_node_ids", "destroyed_node_ids"):
        if unknown_ids := set(getattr(target, key)) - former_ids:
            raise InputError(f"{key} names {min(unknown_ids)}, which never was a node's ID")
    for node in target.nodes:
        if node.id not in current_ids:
            validate_new_host(node)
    target_nodes = {node.id: node for node in target.nodes}
    for node in current.nodes:
        if node.id not in target_nodes and node.id not in target.removed_node_ids:
            raise InputError(f"node {node.name} is missing; use `polefuse site remove-node`")
        for key in ("name", "host", "port", "workers"):
            if getattr(node, key) != getattr(target_nodes.get(node.id, node), key):
                raise InputError(
                    f"node {node.name}: {key} cannot change; use `polefuse site replace-node`"
                )


def _validate_sector_change(current: Sector, target: Sector) -> None:
    for key in ("shard", "phase_ms", "hello_period"):
        if getattr(current, key) != getattr(target, key):
            raise InputError(f"sector {current.id}: {key} cannot change")
    for key in ("used_intersection_ids", "used_pole_ids"):
        if lost_ids := set(getattr(current, key)) - set(getattr(target, key)):
            raise InputError(
                f"sector {current.id}: {key.replace('used', 'removed')} must keep {min(lost_ids)}"
            )

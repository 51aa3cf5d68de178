"""Checksums that tell a decided revision from an edited file, and from another branch.

A restore skips revision numbers, so that its generation is above every branch that it abandons,
also one that only a stopped node holds. In a lineage, one entry stands for the skipped numbers.

Nodes can be changed before a restore, on a site file that is older than the data. Those revisions
reuse the data's numbers, so a restore compares the data with get_settings_revision instead.
"""

import hashlib
from typing import Final, TypeVar

import msgspec
from msgspec import UNSET
from msgspec.structs import replace

from polefuse.config.access import AccessList
from polefuse.config.site import Site
from polefuse.errors import InputError

Document = TypeVar("Document", Site, AccessList)

# 48 bits, which a Prometheus gauge holds exactly.
_CHECKSUM_DIGITS: Final = 12
_RESTORE_PREFIX: Final = "restore+"  # followed by the count of skipped revision numbers
# A checksum covers these fields only if they are set, so those of version 0.3.0 stay valid.
_OPTIONAL_FIELDS: Final = frozenset(
    ("generation", "changed_at", "excluded_node_ids", "map_hashes", "range_m")
)


def hash_content(content: bytes) -> str:
    """Return a short hexadecimal digest of content."""
    return hashlib.sha256(content).hexdigest()[:_CHECKSUM_DIGITS]


def compute_checksum(document: Site | AccessList) -> str:
    """Return the checksum of all fields of document except lineage."""
    fields = [
        value
        for name, value in msgspec.structs.asdict(replace(document, lineage=())).items()
        if value is not UNSET and (value or name not in _OPTIONAL_FIELDS)
    ]
    # msgspec sorts sets, but only those dictionaries whose keys are strings.
    values = [sorted(item.items()) if isinstance(item, dict) else item for item in fields]
    return hash_content(msgspec.json.encode(values, order="deterministic"))


def _get_lineage(document: Site | AccessList) -> tuple[str, ...]:
    return document.lineage or (compute_checksum(document),)


def index_lineage(document: Site | AccessList) -> dict[int, str]:
    """Return the checksums of document and its ancestors, by revision."""
    checksums, revision = {}, document.revision
    for entry in reversed(_get_lineage(document)):
        skipped_count = entry.removeprefix(_RESTORE_PREFIX)
        if skipped_count != entry and skipped_count.isdecimal():
            revision -= int(skipped_count)
        else:
            checksums[revision] = entry
            revision -= 1
    return checksums


def find_restored_revision(document: Site | AccessList) -> int:
    """Return the revision of the last restore among document's ancestors, or 0 without one."""
    checksums = index_lineage(document)
    # The oldest revision has no predecessor either.
    return max((item for item in sorted(checksums)[1:] if item - 1 not in checksums), default=0)


def identify_branch(site: Site) -> int:
    """Return a 64-bit number that each restore changes, also one by version 0.3.0."""
    return int(site.generation, 16) if site.generation else find_restored_revision(site)


def has_abandoned(document: Site | AccessList, revision: int, lineage: tuple[str, ...]) -> bool:
    """Return whether a restore among document's ancestors has abandoned revision with lineage."""
    checksums = index_lineage(document)
    is_superseded = min(checksums, default=0) < revision < find_restored_revision(document)
    return is_superseded and bool(lineage) and checksums.get(revision) != lineage[-1]


def is_decided(document: Site | AccessList) -> bool:
    """Return whether document is the first revision, or an unedited result of a change."""
    if not document.lineage:
        return document.revision == 1
    return document.lineage[-1] == compute_checksum(document)


def get_settings_revision(site: Site) -> int:
    """Return the last revision up to site that changed more than the nodes and the replicas."""
    return site.revision if site.settings_revision is UNSET else site.settings_revision


def has_same_settings(site: Site, other: Site) -> bool:
    """Return whether the sites differ only in their nodes, replicas and revisions."""
    return _omit_placement(site) == _omit_placement(other)


def _omit_placement(site: Site) -> Site:
    sectors = tuple(replace(sector, replicas=(), retiring=()) for sector in site.sectors)
    site = replace(site, nodes=(), removed_node_ids=(), destroyed_node_ids=(), zone_links=())
    return replace(site, sectors=sectors, revision=1, lineage=(), settings_revision=UNSET)


def seal_revision(document: Document, predecessor: Document | None = None) -> Document:
    """Return document with its checksum, and as the revision after predecessor if there is one."""
    ancestors: tuple[str, ...] = ()
    if predecessor is not None:
        document = replace(document, revision=predecessor.revision + 1)
        ancestors = _get_lineage(predecessor)
        if isinstance(document, Site) and isinstance(predecessor, Site):
            is_same = has_same_settings(document, predecessor)
            revision = get_settings_revision(predecessor) if is_same else UNSET
            document = replace(document, settings_revision=revision)
    # Decoding converts an int in a float field, as every reader of document will.
    document = msgspec.json.decode(msgspec.json.encode(document), type=type(document))
    return replace(document, lineage=(*ancestors, compute_checksum(document)))


def seal_restored_revision(document: Document, predecessor: Document, revision: int) -> Document:
    """Return document as a revision that follows predecessor, and abandons all other branches."""
    restored = replace(document, revision=revision)
    entry = f"{_RESTORE_PREFIX}{revision - predecessor.revision - 1}"
    lineage = (*_get_lineage(predecessor), entry, compute_checksum(restored))
    return replace(restored, lineage=lineage)


def seal_released_revision(document: Document, running: Document, site: Site) -> Document:
    """Return document with its checksum if version 0.1.0, which wrote none, can have decided it.

    That holds if it is running, or follows it, and no later version has changed running.
    """
    is_candidate = not (site.id or is_decided(document) or document.lineage or running.lineage[1:])
    if is_candidate and (
        document.revision > running.revision
        or compute_checksum(document) == compute_checksum(running)
    ):
        return seal_revision(document)
    return document


def has_ancestor(document: Site | AccessList, revision: int, checksum: str) -> bool:
    """Return whether document is that revision or follows it, as far as its lineage reaches.

    Only the revisions of versions up to 0.2.0 can be missing from a lineage.
    """
    checksums = index_lineage(document)
    return revision < min(checksums, default=0) or checksums.get(revision) == checksum


def descends_from(document: Document, ancestor: Document) -> bool:
    """Return whether document is ancestor or follows it."""
    return has_ancestor(document, ancestor.revision, _get_lineage(ancestor)[-1])


def choose_revision(current: Document, offered: Document) -> Document:
    """Return the newer decided document. Raise InputError if offered conflicts with current."""
    subject = f"{'site' if isinstance(offered, Site) else 'access'} revision {offered.revision}"
    if offered == current:
        return current
    if not is_decided(current) and is_decided(offered):
        return offered
    if offered.revision < current.revision:
        return current
    if not is_decided(offered):
        raise InputError(f"{subject} was edited by hand; use `polefuse site apply`")
    # No checksum protects the first revision, so a node may hold an edited copy of it.
    if (
        descends_from(offered, current)
        or has_abandoned(offered, current.revision, current.lineage)
        or offered.revision > current.revision == 1
    ):
        return offered if offered.revision > current.revision else current
    if offered.revision == current.revision:
        raise InputError(f"{subject} already has other content")
    raise InputError(f"{subject} does not follow from the revision in use, {current.revision}")

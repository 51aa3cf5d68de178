"""Compares the maps in a command's files with those of the running site."""

import contextlib
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path

import msgspec

from polefuse.admin.cluster_client import ClusterError
from polefuse.admin.connection import SiteConnection
from polefuse.admin.map_transfers import MapTransfers
from polefuse.config.files import replace_file
from polefuse.config.revisions import hash_content
from polefuse.config.site import Site
from polefuse.config.site_directory import SiteDirectory
from polefuse.durability import create_directory
from polefuse.maps.documents import NO_FEATURES, compute_map_hash


class FileSaves:
    """What directory has last saved from paths, so that a second save of them is no conflict."""

    def __init__(self, directory: SiteDirectory, paths: Sequence[Path]) -> None:
        key = hash_content(b"\0".join(sorted(bytes(path.resolve()) for path in paths)))
        self._path = directory.path / "maps" / f"saves-{key}"
        self._tags: dict[str, str] = {}  # by intersection ID and base tag
        with contextlib.suppress(OSError, msgspec.DecodeError):
            self._tags = msgspec.json.decode(self._path.read_bytes(), type=dict[str, str])

    def get_tag(self, intersection: int, base_tag: str) -> str:
        """Return the tag that the files with base_tag were last saved with, or else base_tag."""
        return self._tags.get(f"{intersection}/{base_tag}", base_tag)

    def record_save(self, arrays: Mapping[int, bytes], base_tags: Mapping[int, set[str]]) -> None:
        """Note that arrays were saved. Without the record, the next save is refused."""
        for key, array in arrays.items():
            self._tags |= {f"{key}/{tag}": compute_map_hash(array) for tag in base_tags[key]}
        if self._tags:
            with contextlib.suppress(OSError):
                create_directory(self._path.parent)
                replace_file(self._path, msgspec.json.encode(self._tags))


def find_outdated_maps(
    arrays: Mapping[int, bytes],
    base_tags: Mapping[int, set[str]],
    current: Mapping[int, bytes],
    saves: FileSaves,
) -> tuple[list[int], list[int]]:
    """Return the IDs in arrays whose base is not current: the edited ones, and the others."""
    edited_ids: list[int] = []
    unedited_ids: list[int] = []
    for key, array in arrays.items():
        tag, current_tag = map(compute_map_hash, (array, current.get(key, NO_FEATURES)))
        saved_tags = {saves.get_tag(key, base) for base in base_tags[key]}
        if tag != current_tag and saved_tags - {current_tag}:
            (edited_ids if saved_tags - {tag} else unedited_ids).append(key)
    return edited_ids, unedited_ids


def load_site_arrays(
    transfers: MapTransfers,
    site: Site,
    sector_ids: Iterable[int],
    lost_ids: list[int] | None = None,
) -> dict[int, bytes]:
    """Return the encoded features of those sectors of site by intersection ID.

    A sector whose map is unavailable is appended to lost_ids, or else raises ClusterError.
    """
    arrays: dict[int, bytes] = {}
    hashes = dict(site.map_hashes)
    for sector in sector_ids:
        try:
            arrays |= transfers.load_arrays(sector, hashes.get(sector))
        except (ClusterError, RecursionError):  # Version 0.4.0 stored any depth of nesting.
            if lost_ids is None:
                raise
            lost_ids.append(sector)
    return arrays


def describe_map_removals(
    site: Site, current: Mapping[int, bytes], arrays: Mapping[int, bytes]
) -> Iterator[str]:
    """Yield a line for each intersection from which arrays, replacing current, remove anything."""
    # Imported here because the other changes do not need Shapely.
    from polefuse.maps.removals import describe_removals

    for item in site.iterate_intersections():
        old = current.get(item.id, NO_FEATURES)
        if (new := arrays.get(item.id, old)) != old and (
            phrases := describe_removals(item, old, new)
        ):
            yield f"Intersection {item.id} ({item.name}) loses: {', '.join(phrases)}"


def describe_replaced_maps(
    connection: SiteConnection, target: Site, lists_all: bool
) -> Iterator[str]:
    """Yield what target.map_hashes removes. With lists_all, also name each other replaced map."""
    site = connection.site
    if not (sector_ids := sorted(key for key, _ in {*site.map_hashes} - {*target.map_hashes})):
        return
    nodes = connection.fetch_statuses()
    transfers = MapTransfers(connection.directory, connection.client, site, nodes)
    lost_ids: list[int] = []
    current = load_site_arrays(transfers, site, sector_ids, lost_ids)
    yield from (f"Sector {key} loses a map that no running node has" for key in lost_ids)
    unknown_ids: list[int] = []
    arrays = load_site_arrays(transfers, target, sector_ids, unknown_ids)
    if unknown_ids:
        return  # change_site refuses the target.
    arrays = dict.fromkeys(current, NO_FEATURES) | arrays
    yield from describe_map_removals(site, current, arrays)
    if lists_all and (ids := [key for key in current if arrays[key] != current[key]]):
        yield f"Intersections {ids} get the maps of an earlier site file"

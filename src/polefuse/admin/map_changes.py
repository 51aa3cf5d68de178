"""Changes of a running site's map."""

from collections.abc import Callable, Mapping
from typing import Final

from msgspec.structs import replace

from polefuse.admin.approaches import derive_approaches
from polefuse.admin.cluster_client import ClusterError
from polefuse.admin.connection import OvertakenError, SiteConnection
from polefuse.admin.map_transfers import MapTransfers
from polefuse.config.configuration import Configuration
from polefuse.config.revisions import seal_revision
from polefuse.config.site import Site
from polefuse.errors import InputError
from polefuse.maps.documents import (
    NO_FEATURES,
    compute_map_hash,
    encode_sector_map,
)

_MAX_ATTEMPT_COUNT: Final = 5


class StaleMapError(InputError):
    """An intersection's map has changed since the caller read it."""


def change_map(
    connection: SiteConnection,
    arrays: Mapping[int, bytes],
    *,
    replaces_all: bool = False,
    expected_tags: Mapping[int, str] = {},
    save_content: Callable[[bytes], None] = lambda _: None,
    verify_change: Callable[[Mapping[int, bytes]], None] = lambda _: None,
) -> None:
    """Replace the features of some intersections in one revision. arrays is by their IDs.

    With replaces_all, the other intersections lose theirs, and no map may change meanwhile. Other
    features than those of arrays are replaced only if they have their tag in expected_tags.
    Before each proposal, save_content gets each new file, and verify_change the current arrays.
    """
    initial_hashes = connection.site.map_hashes
    for _ in range(_MAX_ATTEMPT_COUNT):
        view, site = connection.fetch_view(), connection.site
        connection.require_data_volume(view)
        connection.require_quorum(view)
        transfers = MapTransfers(connection.directory, connection.client, site, view.statuses)
        hashes, current = {} if replaces_all else dict(site.map_hashes), {}
        contents = {}
        for sector, replaced in _group_by_sector(site, arrays).items():
            previous = transfers.load_arrays(sector, hashes.pop(sector, None))
            for key, array in replaced.items() if not replaces_all else ():
                current[key] = previous.get(key, NO_FEATURES)
                tag = compute_map_hash(current[key])
                if current[key] != array and expected_tags.get(key, tag) != tag:
                    raise StaleMapError(
                        f"the map of intersection {key} has changed since it was read, so nothing "
                        "was changed; read it again"
                    )
            merged = {
                key: item for key, item in (previous | replaced).items() if item != NO_FEATURES
            }
            if merged:
                content = contents[sector] = encode_sector_map(merged)
                hashes[sector] = compute_map_hash(content)
                save_content(content)
        transfers.upload_contents(contents)
        target = replace(site, map_hashes=tuple(sorted(hashes.items())))
        if replaces_all and site.map_hashes not in (initial_hashes, target.map_hashes):
            raise StaleMapError("the map has changed meanwhile, so nothing was changed")
        target = derive_approaches(site, target, transfers.load_arrays)
        if target == site:  # A round must still rule out a later revision.
            if not connection.settle_interrupted_change(is_required=True):
                return
            continue
        verify_change(current)
        try:
            successor = Configuration(seal_revision(target, site), connection.access)
            connection.commit_configuration(successor, view)
        except OvertakenError as error:
            connection.adopt_configuration(error.decided)
        else:
            return
    raise ClusterError("other changes of the site kept coming first; nothing was changed")


def _group_by_sector(site: Site, arrays: Mapping[int, bytes]) -> dict[int, dict[int, bytes]]:
    groups = {
        sector.id: {key: arrays[key] for key in sector.used_intersection_ids if key in arrays}
        for sector in site.sectors
    }
    return {sector: group for sector, group in groups.items() if group}

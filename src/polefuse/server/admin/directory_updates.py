"""Writes a decided configuration, and the key files that follow from it, to the site directory."""

from collections.abc import Hashable

from polefuse.config.access import AccessList
from polefuse.config.site import Site
from polefuse.config.site_directory import SiteDirectory
from polefuse.durability import sync_directory
from polefuse.errors import InputError


def prepare_key_files(
    directory: SiteDirectory, current: Site, target: Site, access: AccessList
) -> None:
    """Raise InputError unless directory can create the secrets of the nodes and poles to add."""
    node_ids = {node.id for node in current.nodes}
    new_nodes = [node for node in target.nodes if node.id not in node_ids]
    pole_ids = {pole for sector in current.sectors for pole in sector.used_pole_ids}
    if new_nodes or any(not pole_ids.issuperset(item.used_pole_ids) for item in target.sectors):
        directory.load_pole_keys([], access)
    if new_nodes:
        directory.load_authority(access)
    try:
        directory.mark_new_nodes(new_nodes)
    except OSError as error:
        raise InputError(f"{error.filename}: {error.strerror}; nothing was changed") from None


def save_configuration(
    directory: SiteDirectory, site: Site, access: AccessList, previous: Site
) -> None:
    """Write the key files that changed since previous, then access and site."""
    for node in site.nodes:
        # Any other copy of the directory would create another private key than the node has.
        if (marker_path := directory.get_new_node_path(node)).exists():
            directory.create_node_secrets(node, access)
            marker_path.unlink()
            sync_directory(marker_path.parent)
    save_credentials(directory, site, access, previous)
    # Written last, so that repeating an interrupted command finds the same differences.
    directory.save_site(site)


def save_credentials(
    directory: SiteDirectory, site: Site, access: AccessList, previous: Site
) -> None:
    """Write the pole files that changed since previous, then access."""
    previous_settings = set()
    if directory.access_path.exists():
        previous_settings = _list_pole_settings(previous, directory.load_access())
    if changed := _list_pole_settings(site, access) - previous_settings:
        directory.write_pole_files(site, access, [pole for pole, _ in changed])
    for sector in site.sectors:
        for pole in sector.removed_pole_ids:
            directory.get_pole_path(pole).unlink(missing_ok=True)
    directory.save_access(access)


def _list_pole_settings(site: Site, access: AccessList) -> set[tuple[int, Hashable]]:
    """Return the ID of each pole, with those inputs of its key file that can change."""
    return {
        (
            pole.id,
            (
                pole.name,
                sector.replicas,
                access.key_generations.get(pole.id),
                access.root_key_ids[:1],
            ),
        )
        for sector in site.sectors
        for pole in sector.poles
    }

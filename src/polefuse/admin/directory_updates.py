"""Writes a decided configuration, and the key files that follow from it, to the site directory."""

import contextlib
from collections.abc import Hashable, Iterator

from polefuse.config.access import AccessList
from polefuse.config.files import replace_file
from polefuse.config.pole_file import list_replica_addresses, load_pole_file
from polefuse.config.site import Site
from polefuse.config.site_directory import SiteDirectory, get_bundle_path
from polefuse.durability import create_directory, sync_directory
from polefuse.errors import InputError


def prepare_key_files(
    directory: SiteDirectory, current: Site, target: Site, access: AccessList
) -> None:
    """Raise InputError unless directory can create the secrets of the nodes and poles to add."""
    node_ids = {node.id for node in current.nodes}
    new_nodes = [node for node in target.nodes if node.id not in node_ids]
    pole_ids = {pole for sector in current.sectors for pole in sector.used_pole_ids}
    if new_nodes or any(not pole_ids.issuperset(item.used_pole_ids) for item in target.sectors):
        directory.load_pole_keys([], access, current)
    if new_nodes:
        directory.load_authority(access)
    try:
        directory.mark_new_nodes(new_nodes)
    except OSError as error:
        raise InputError(f"{error.filename}: {error.strerror}; nothing was changed") from None


def save_configuration(directory: SiteDirectory, site: Site, access: AccessList) -> None:
    """Write the key files that are missing or outdated, then access and site."""
    for node in site.nodes:
        # Any other copy of the directory would create another private key than the node has.
        if (marker_path := directory.get_new_node_path(node)).exists():
            directory.create_node_secrets(node, access)
            marker_path.unlink()
            sync_directory(marker_path.parent)
    save_credentials(directory, site, access)
    directory.save_site(site)


def save_bundle_archive(directory: SiteDirectory, bundle_hash: str, archive: bytes) -> None:
    """Write archive to the directory's file for bundle_hash."""
    path = get_bundle_path(directory.path, bundle_hash)
    try:
        create_directory(path.parent)
        replace_file(path, archive)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None


def save_credentials(directory: SiteDirectory, site: Site, access: AccessList) -> None:
    """Write the pole files that are missing or outdated, then access."""
    if outdated_ids := list(_list_outdated_poles(directory, site, access)):
        directory.write_pole_files(site, access, outdated_ids)
    for sector in site.sectors:
        for pole in sector.removed_pole_ids:
            directory.get_pole_path(pole).unlink(missing_ok=True)
    # Written last, so that repeating an interrupted command finds the same changes of keys.
    directory.save_access(access)


def _list_outdated_poles(directory: SiteDirectory, site: Site, access: AccessList) -> Iterator[int]:
    """Compare with the pole files themselves, since site.toml may be edited. Needs no root key."""
    saved = directory.load_access() if directory.access_path.exists() else None
    keys: dict[int, bytes] = {}
    with contextlib.suppress(InputError):
        keys = directory.load_pole_keys(site.key_salts, access, site)
    for sector in site.sectors:
        addresses = list_replica_addresses(site, sector)
        for pole in (pole for pole in sector.poles if pole.id not in access.revoked_poles):
            try:
                file = load_pole_file(directory.get_pole_path(pole.id))
            except InputError:
                yield pole.id
                continue
            has_key = saved and _get_key_inputs(saved, pole.id) == _get_key_inputs(access, pole.id)
            expected = pole.name, addresses, keys.get(pole.id, file.key)
            if not has_key or (file.name, file.replicas, file.key) != expected:
                yield pole.id


def _get_key_inputs(access: AccessList, pole: int) -> Hashable:
    return access.key_generations.get(pole), access.root_key_ids[:1]

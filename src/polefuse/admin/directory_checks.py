"""Compares a site directory with the running site, before a command relies on it or rewrites it."""

import shutil
from collections import Counter
from collections.abc import Callable, Iterable
from typing import Final

from polefuse.admin.connection import ABANDONED_REMEDY, SiteConnection
from polefuse.config.revisions import (
    compute_checksum,
    has_abandoned,
    hash_content,
    index_lineage,
)
from polefuse.config.site import Intersection, Pole, Sector, Site
from polefuse.config.site_file import SiteHeader, format_site
from polefuse.errors import InputError

_MAX_LISTED_LINE_COUNT: Final = 20
_UNLISTED_PREFIXES: Final = ("revision ", "lineage ", "settings_revision ", "#")


def is_unknown_revision(running: Site, header: SiteHeader) -> bool:
    """Return whether the site file with header has changes that running lacks."""
    # Version 0.1.0 wrote no lineage.
    is_released = not (running.id or header.lineage or running.lineage[1:])
    is_unknown = bool(set(header.lineage[-1:]) - set(running.lineage))
    is_later = header.revision > running.revision and (is_released or is_unknown)
    return is_later or has_abandoned(running, header.revision, header.lineage)


def require_known_revision(connection: SiteConnection, header: SiteHeader) -> None:
    """Raise InputError if the site file with header has changes that the nodes lack."""
    running = connection.site
    subject = f"{connection.directory.site_path} has revision {header.revision}"
    if has_abandoned(running, header.revision, header.lineage):
        raise InputError(f"{subject}, {ABANDONED_REMEDY}")
    if is_unknown_revision(running, header):
        connection.require_data_volume(connection.fetch_view())
        raise InputError(
            f"{subject}, which the nodes at revision {running.revision} lack. If they await a "
            "restore, undo its edits and run `polefuse site restore`. Otherwise keep a copy, set "
            f"revision = {running.revision}, run `polefuse site pull`, and repeat the changes that "
            "the copy holds"
        )


def require_no_later_revision(connection: SiteConnection) -> None:
    """Raise InputError if the site file may be the only record of a decided revision."""
    header = connection.directory.load_header()
    if header.revision > connection.site.revision:  # A concurrent command may have saved it.
        connection.refresh_state()
    require_known_revision(connection, header)


def has_diverged_site_file(connection: SiteConnection) -> bool:
    """Return whether the site file has the running revision number, but another lineage."""
    local, running = connection.local_site, connection.site
    # No checksum protects the first revision.
    is_comparable = local.revision == running.revision and len(local.lineage) > 1
    return is_comparable and local.lineage[-1:] != running.lineage[-1:]


def describe_discarded_lines(discarded: Site, kept: Site) -> str:
    """Return the lines of the site file of discarded that the one of kept lacks, indented."""
    lines = Counter(format_site(discarded).splitlines()) - Counter(format_site(kept).splitlines())
    texts = [line.strip() for line in lines if not line.startswith(_UNLISTED_PREFIXES)]
    if (count := len(texts) - _MAX_LISTED_LINE_COUNT) > 0:
        texts[_MAX_LISTED_LINE_COUNT:] = [f"and {count} more"]
    return "".join(f"\n  {text}" for text in texts if text)


def copy_edited_site_file(connection: SiteConnection) -> None:
    """Keep a copy of the site file, and name its edits, if it is no revision of the site."""
    path, running = connection.directory.site_path, connection.site
    try:
        local = connection.directory.load_site()
    except InputError:
        details = ""
    else:
        checksum = compute_checksum(local)
        # Version 0.2.0 and earlier kept only the newest checksums.
        if index_lineage(running).get(local.revision, checksum) == checksum:
            return
        details = describe_discarded_lines(local, running)
    copy_path = path.with_stem(f"{path.stem}-edited-{hash_content(path.read_bytes())}")
    shutil.copy(path, copy_path)
    connection.report(f"The edits in {path} are not applied. It is kept as {copy_path}{details}")


def require_no_local_edits(connection: SiteConnection) -> None:
    """Raise InputError if rewriting the site file would discard an edit."""
    require_no_later_revision(connection)
    local, running, path = connection.local_site, connection.site, connection.directory.site_path
    if local.revision < running.revision:
        copy_edited_site_file(connection)
        return
    if compute_checksum(local) == compute_checksum(running):
        return
    if has_diverged_site_file(connection):
        raise InputError(
            f"{path} is of another branch than the nodes' revision {running.revision}; keep a "
            "copy, run `polefuse site pull`, and repeat the changes that the copy holds"
        )
    raise InputError(
        f"{path} has edits that are not in use; run `polefuse site apply` to use them, or "
        "`polefuse site pull` to discard them"
    )


def resolve_pole_id(connection: SiteConnection, name_or_id: str) -> int:
    """Return the ID of the running site's pole. See _require_same_id."""
    pole_id = connection.site.get_pole(name_or_id).id
    _require_same_id(connection, name_or_id, pole_id, lambda sector: sector.poles)
    return pole_id


def resolve_intersection_id(connection: SiteConnection, name_or_id: str) -> int:
    """Return the ID of the running site's intersection. See _require_same_id."""
    intersection_id = connection.site.get_intersection(name_or_id).id
    _require_same_id(connection, name_or_id, intersection_id, lambda sector: sector.intersections)
    return intersection_id


def _require_same_id(
    connection: SiteConnection,
    name: str,
    running_id: int,
    list_items: Callable[[Sector], Iterable[Pole | Intersection]],
) -> None:
    """Raise InputError if a later site file gives name to another ID than running_id.

    That file may await a restore, or a restore may have abandoned it, so either ID can be meant.
    """
    running = connection.site
    if name == f"id:{running_id}" or not is_unknown_revision(running, connection.initial_header):
        return
    local = connection.local_site
    for item in (item for sector in local.sectors for item in list_items(sector)):
        if item.name == name and item.id != running_id:
            raise InputError(
                f"{name!r} is id:{item.id} in {connection.directory.site_path} (revision "
                f"{local.revision}), but id:{running_id} on the nodes (revision "
                f"{running.revision}); repeat the command with one of these IDs"
            )

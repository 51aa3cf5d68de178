"""polefuse map"""

import asyncio
import sys
from collections import Counter, defaultdict
from collections.abc import Collection
from http import HTTPStatus
from pathlib import Path
from typing import Annotated

import typer

from polefuse.admin.connection import SiteConnection
from polefuse.admin.map_changes import change_map
from polefuse.admin.map_edits import (
    FileSaves,
    describe_map_removals,
    find_outdated_maps,
    load_site_arrays,
)
from polefuse.admin.map_transfers import MapTransfers
from polefuse.admin.pull import report_as_applied, save_directory
from polefuse.cli import admin_options, client_options
from polefuse.cli.admin_options import edit_running_site, report_progress, require_confirmation
from polefuse.client import Client
from polefuse.client.connection import RequestError
from polefuse.client.maps import fetch_intersection_document, fetch_site_map
from polefuse.client.names import fetch_intersection_names
from polefuse.config.files import replace_file
from polefuse.config.site import Site
from polefuse.config.site_directory import SiteDirectory
from polefuse.errors import InputError
from polefuse.maps import documents
from polefuse.maps.base_tags import UNKNOWN_SITE, add_base_tags, parse_base_tags
from polefuse.maps.geojson import MapReader, parse_site_map
from polefuse.maps.proposals import propose_features

_CONCURRENT_SHARD_COUNT = 3

command = typer.Typer(no_args_is_help=True)

PathsArgument = Annotated[
    list[Path], typer.Argument(metavar="FILE...", help="GeoJSON files, such as one per layer.")
]
IntersectionOption = Annotated[
    str | None,
    typer.Option("--intersection", help="ID or name of the intersection of all features."),
]
ConfirmationOption = Annotated[bool, typer.Option("--yes", help="Do not ask before removals.")]
OutputOption = Annotated[
    Path | None, typer.Option("--output", help="A new file.", show_default="standard output")
]


def _read_text(path: Path) -> str:
    try:
        return path.read_text(encoding="utf-8-sig")
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None
    except UnicodeError:
        raise InputError(
            f"{path}: not text in UTF-8; export the layer as GeoJSON in that encoding"
        ) from None


def _read_files(
    site: Site, paths: list[Path], intersection: str | None
) -> tuple[dict[int, bytes], dict[int, set[str]]]:
    """Return by intersection ID the encoded features, and the tags of their base maps."""
    only_intersection = None if intersection is None else site.get_intersection(intersection)
    reader = MapReader(site.iterate_intersections(), only_intersection, site.range_m)
    for path in paths:
        reader.add_text(str(path), _read_text(path))
    change = reader.build_change()
    if keys := sorted(change.unused_keys):
        report_progress(f"These properties are kept, but have no effect: {', '.join(keys):.500}")
    arrays = {key: item for key, item in change.arrays.items() if item != documents.NO_FEATURES}
    tags = {key: parse_base_tags(reader.base_values[key], site.first_frame, key) for key in arrays}
    if any(tags.values()):  # An export has no tag for an intersection that had no features.
        empty_tag = documents.compute_map_hash(documents.NO_FEATURES)
        tags = {key: item or {empty_tag} for key, item in tags.items()}
    return arrays, tags


def _load_current_maps(
    connection: SiteConnection, ids: Collection[int], lost_ids: list[int] | None = None
) -> dict[int, bytes]:
    """Return the running site's arrays of ids. See load_site_arrays for lost_ids."""
    site, nodes = connection.site, connection.fetch_statuses()
    transfers = MapTransfers(connection.directory, connection.client, site, nodes)
    sector_ids = [s.id for s in site.sectors if any(item.id in ids for item in s.intersections)]
    arrays = load_site_arrays(transfers, site, sector_ids, lost_ids)
    return {key: arrays.get(key, documents.NO_FEATURES) for key in ids}


def _save_map(
    connection: SiteConnection,
    arrays: dict[int, bytes],
    current: dict[int, bytes],
    replaces_all: bool = False,
) -> None:
    """Save arrays, unless the maps differ from current, on which the user has decided."""
    transfers = MapTransfers(connection.directory, connection.client, connection.site, [])
    change_map(
        connection,
        arrays,
        replaces_all=replaces_all,
        expected_tags={key: documents.compute_map_hash(item) for key, item in current.items()},
        save_content=transfers.save_content,
    )
    with report_as_applied():
        save_directory(connection)


def _require_new_file(path: Path | None) -> None:
    if path and path.exists():
        raise InputError(f"--output {path} already exists")


def _write_output(path: Path | None, content: bytes) -> None:
    if path is None:
        sys.stdout.buffer.write(content)
        return
    try:
        replace_file(path, content)
    except OSError as error:
        raise InputError(f"--output {path}: {error.strerror}") from None


def _format_collection(features: list[documents.Feature]) -> bytes:
    array = documents.encode_features(features)
    return documents.COLLECTION_PREFIX + array[1:-1] + documents.COLLECTION_SUFFIX


@command.command("set")
def set_map(
    paths: PathsArgument,
    intersection: IntersectionOption = None,
    replaces_all: Annotated[
        bool, typer.Option("--replace-all", help="Delete the maps of all other intersections.")
    ] = False,
    force: Annotated[
        bool, typer.Option("--force", help="Also replace maps that were saved after `map get`.")
    ] = False,
    is_confirmed: ConfirmationOption = False,
    site: admin_options.SiteOption = Path(),
) -> None:
    """Replace the maps of the intersections that the files have features for."""
    with edit_running_site(site) as connection:
        arrays, base_tags = _read_files(connection.site, paths, intersection)
        if not (arrays or replaces_all):
            raise InputError("the files have no features; `polefuse map clear` deletes a map")
        ids = {item.id for item in connection.site.iterate_intersections() if replaces_all}
        lost_ids: list[int] | None = [] if replaces_all else None
        current = _load_current_maps(connection, ids.union(arrays), lost_ids)
        saves = FileSaves(connection.directory, paths)
        checked = {} if force else arrays
        edited_ids, kept_ids = find_outdated_maps(checked, base_tags, current, saves)
        # Without another change, the user most likely means to return to the files' maps.
        has_change = any(arrays[key] != current[key] for key in arrays.keys() - kept_ids)
        if stale_ids := edited_ids or ([] if has_change else kept_ids):
            raise InputError(
                f"the maps of intersections {stale_ids} have changed since `polefuse map get` "
                "wrote the files, so nothing was changed. Repeat your edits in a new copy, or "
                "pass --force to discard those changes"
            )
        if kept_ids:
            report_progress(f"Intersections {kept_ids} keep their later maps.")
        saved = {key: item for key, item in arrays.items() if key not in kept_ids}
        arrays |= {key: current[key] for key in kept_ids}
        target = dict.fromkeys(ids, documents.NO_FEATURES) | arrays
        lines = [*describe_map_removals(connection.site, current, target)]
        lines += (f"Sector {key} loses a map that no running node has" for key in lost_ids or ())
        if lines:
            report_progress("\n".join(lines))
            require_confirmation("These parts of the map are removed", is_confirmed)
        _save_map(connection, arrays, current, replaces_all)
        saves.record_save(saved, base_tags)
        report_progress(f"Saved the map of {len(saved)} intersection(s).")


@command.command("check")
def check_map(
    paths: PathsArgument,
    intersection: IntersectionOption = None,
    site: admin_options.SiteOption = Path(),
) -> None:
    """Validate files against site.toml. This needs no running node, and changes nothing."""
    arrays, _ = _read_files(SiteDirectory(site).load_site(), paths, intersection)
    if not arrays:
        raise InputError("the files have no features")
    report_progress(f"The map of {len(arrays)} intersection(s) is valid.")


@command.command("clear")
def clear_map(
    intersections: Annotated[list[str], typer.Argument(help="IDs or names of intersections.")],
    is_confirmed: ConfirmationOption = False,
    site: admin_options.SiteOption = Path(),
) -> None:
    """Delete all features of some intersections."""
    with edit_running_site(site) as connection:
        ids = [connection.site.get_intersection(item).id for item in intersections]
        arrays = dict.fromkeys(ids, documents.NO_FEATURES)
        current = _load_current_maps(connection, arrays)
        for line in describe_map_removals(connection.site, current, arrays):
            report_progress(line)
        require_confirmation(f"This deletes the map of intersections {ids}", is_confirmed)
        _save_map(connection, arrays, current)


async def _fetch_first_frame(client: Client) -> int:
    try:
        return (await client.get_topology()).first_frame
    except RequestError as error:
        if error.http_status != HTTPStatus.FORBIDDEN:
            raise
        return UNKNOWN_SITE


@command.command("get")
def get_map(
    intersections: Annotated[
        list[str] | None, typer.Argument(help="IDs or names of intersections.", show_default="all")
    ] = None,
    output_path: OutputOption = None,
    site_directory: client_options.SiteOption = Path(),
    urls: client_options.UrlsOption = None,
    token_file: client_options.TokenFileOption = None,
) -> None:
    """Write the map as GeoJSON."""

    async def fetch_content(client: Client) -> bytes:
        features: dict[int, list[documents.Feature]] = {}
        if not intersections:
            features = parse_site_map(await fetch_site_map(client.connection))
        else:
            ids = await client_options.resolve_intersections(client, intersections)
            for key in dict.fromkeys(ids):
                features[key] = (await fetch_intersection_document(client.connection, key)).features
        return _format_collection([*add_base_tags(features, await _fetch_first_frame(client))])

    _require_new_file(output_path)
    content = client_options.run_with_client(site_directory, urls, token_file, fetch_content)
    _write_output(output_path, content)


async def _propose_features(
    client: Client, ids: list[int], minutes: float, limit: asyncio.Semaphore
) -> list[documents.Feature]:
    """ids are in one shard."""
    # Imported here because the other commands do not need Numba.
    from polefuse.client.sightings import fetch_sightings

    features = []
    async with limit:
        for key, sightings in (await fetch_sightings(client.connection, ids, 60 * minutes)).items():
            context = (await fetch_intersection_document(client.connection, key)).polefuse
            proposed = await asyncio.to_thread(list, propose_features(context, sightings))
            counts = Counter(feature.properties["kind"] for feature in proposed)
            report_progress(
                f"{context.name}: {counts['approach']} approach(es), "
                f"{counts['stop_line']} stop line(s)"
            )
            features += proposed
    return features


@command.command("propose")
def propose_map(
    intersections: Annotated[
        list[str] | None,
        typer.Argument(help="IDs or names of intersections.", show_default="all without features"),
    ] = None,
    minutes: Annotated[
        float, typer.Option(min=0.1, max=120, help="How much of the latest traffic to use.")
    ] = 15,
    output_path: OutputOption = None,
    site_directory: client_options.SiteOption = Path(),
    urls: client_options.UrlsOption = None,
    token_file: client_options.TokenFileOption = None,
) -> None:
    """Write approaches and stop lines that fit the saved traffic. This changes nothing."""

    async def build_content(client: Client) -> bytes:
        names = await fetch_intersection_names(client)
        if intersections:
            ids = set(map(names.find_id, intersections))
        else:
            ids = set(names.ids) - parse_site_map(await fetch_site_map(client.connection)).keys()
        groups = defaultdict[int, list[int]](list)
        for sector in (await client.get_topology()).sectors:
            groups[sector.shard_id] += (item.id for item in sector.intersections if item.id in ids)
        limit = asyncio.Semaphore(_CONCURRENT_SHARD_COUNT)
        parts = await asyncio.gather(
            *(
                _propose_features(client, group, minutes, limit)
                for group in groups.values()
                if group
            )
        )
        return _format_collection([feature for part in parts for feature in part])

    _require_new_file(output_path)
    content = client_options.run_with_client(site_directory, urls, token_file, build_content)
    _write_output(output_path, content)

"""Adds the results of a late volume or backup to a stopped node, for frames that read as lost.

The node's peers then copy them. Nothing is deleted or replaced, and the volume is only read.
"""

import contextlib
import os
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Final, NamedTuple

from msgspec.structs import replace

from polefuse.config.geography import measure_distance_m
from polefuse.config.revisions import descends_from
from polefuse.config.site import Intersection, Site
from polefuse.errors import InputError
from polefuse.results.rows import decode_results_and_hazards
from polefuse.results.selection import select_intersections
from polefuse.sector.settings import decode_settings
from polefuse.server.configuration.files import CONFIGURATION_FILE_NAME
from polefuse.server.configuration.node_assignment import NodeAssignment, read_assignment
from polefuse.server.disk.data_directory import DataDirectory
from polefuse.storage.frame_set import FrameSet
from polefuse.storage.requests import ManifestRecord
from polefuse.storage.saved_replica import SavedReplica
from polefuse.storage.values import LOST_OUTCOME, HistoryEntry

# Results are relative to the centre, so an intersection with another one counts as different.
_MAX_CENTRE_DISTANCE_M: Final = 1.0
# An interrupted run loses at most this much of its work.
_COMMIT_BYTES: Final = 16 << 20


class SectorImport(NamedTuple):
    """What an import has done for one sector."""

    sector: int
    imported_frame_count: int
    lost_frame_count: int  # that remain
    omitted_ids: list[int]  # of the intersections whose results were left out


def import_volumes(
    volume_paths: Sequence[Path], data_path: Path, omits_unknown: bool = False
) -> list[SectorImport]:
    """Import each volume's sectors that data_path holds too. It can be interrupted and repeated.

    Without omits_unknown, a frame with an intersection that the site lacks raises InputError.
    """
    try:
        volumes = {path: _load_assignment(path) for path in volume_paths}
        assignment, target = _load_assignment(data_path), DataDirectory(data_path)
        for path, volume in volumes.items():
            if path.samefile(data_path):
                raise InputError(f"--volume {path} is the data directory itself")
            if volume.site.compute_identity() != assignment.site.compute_identity():
                raise InputError(f"{path} belongs to another site, {volume.site.name!r}")
            if DataDirectory(path).is_locked():
                raise InputError(f"a process is using {path}; stop it first")
        if data_path.stat().st_uid != os.geteuid():
            raise InputError(f"run the command as {data_path.owner()}, who owns {data_path}")
        target.acquire_lock()
        return [
            _SectorImporter(sector.id, volume.site, source, assignment.site, target).import_frames(
                omits_unknown
            )
            for sector in assignment.sectors
            for volume, source in _load_sources(volumes, sector.id)
        ]
    except OSError as error:
        raise InputError(f"{error.filename or data_path}: {error.strerror or error}") from None


def _load_sources(
    volumes: Mapping[Path, NodeAssignment], sector: int
) -> list[tuple[NodeAssignment, SavedReplica]]:
    """Return the volumes' replicas of sector, with the results that their votes together prove."""
    sources = []
    for path, volume in volumes.items():
        if (sector_path := DataDirectory(path).get_sector_path(sector)).is_dir():
            with _name_errors(sector_path):
                sources.append((volume, SavedReplica(sector_path, reads_format_1=True)))
    for volume, source in sources:
        others = (item for other, item in sources if other.node != volume.node)
        source.add_proven_results([vote for item in others for vote in item.votes])
    return sources


@contextlib.contextmanager
def _name_errors(source_path: Path) -> Iterator[None]:
    """Keep an error of the volume from being taken for one of the node's own directory."""
    try:
        yield
    except OSError as error:
        raise InputError(f"cannot read the volume's {source_path}: {error}") from None


def _load_assignment(path: Path) -> NodeAssignment:
    (path / CONFIGURATION_FILE_NAME).stat()  # Its error names the cause.
    if (assignment := read_assignment(path)) is None:
        raise InputError(
            f"{path / CONFIGURATION_FILE_NAME} is unreadable or damaged, so nothing tells which "
            "intersections the IDs in that directory name"
        )
    return assignment


def _list_intersections(site: Site, sector_id: int, replica: SavedReplica) -> list[Intersection]:
    """Return every version of the sector's intersections that site and replica still record."""
    sectors = [sector for sector in site.sectors if sector.id == sector_id]
    configurations = (epoch.configuration for epoch in replica.epochs)
    sectors += [decode_settings(item).sector for item in configurations if item.payload]
    return [item for sector in sectors for item in sector.intersections]


class _SectorImporter:
    def __init__(
        self,
        sector: int,
        source_site: Site,
        source: SavedReplica,
        site: Site,
        target: DataDirectory,
    ) -> None:
        self._sector = sector
        self._source = source
        self._target = SavedReplica(target.get_sector_path(sector))
        payloads = (
            item.configuration for item in self._source.epochs if item.configuration.payload
        )
        if any(decode_settings(item).sector.id != sector for item in payloads):
            raise InputError(f"{source.path} is misplaced: it holds another sector")
        for replica in (self._source, self._target):
            # Files of storage format 1 name no location.
            if replica.location and replica.location[:2] != (site.compute_identity(), sector):
                raise InputError(f"{replica.path} is misplaced: it holds {replica.location}")
        if not self._target.epochs or self._target.vote_log.has_lost_batches:
            raise InputError(
                f"{self._target.path} is empty or damaged; start the node, and wait until "
                "`polefuse status` shows a lag of 0"
            )
        self._source_items = _list_intersections(source_site, sector, self._source)
        self._target_items = _list_intersections(site, sector, self._target)
        self._inherited_ids: set[int] = set()  # that the site has had with all their centres
        # No checksum protects the first revision, so its file cannot vouch for its IDs.
        if source_site.revision > 1 and descends_from(site, source_site):
            sectors = (item for item in source_site.sectors if item.id == sector)
            self._inherited_ids.update(*(item.used_intersection_ids for item in sectors))
        self._source_revision = source_site.revision
        self._known_ids: dict[int, set[int]] = {}  # by the first frame of a source's epoch

    def import_frames(self, omits_unknown: bool) -> SectorImport:
        """Write the source's outcomes of the target's lost frames."""
        target, offered = self._target, self._source.known
        listed = FrameSet(target.manifest.lost_bounds)
        # The manifest may predate the newest records, and so not list them as stored.
        candidates = offered.subtract(target.known.subtract(listed))
        candidates.remove_range(0, max(target.manifest.expiry_frame, target.epochs[0].first_frame))
        lost, imported, omitted_ids = FrameSet(), FrameSet(), set[int]()
        for entry in target.iterate_entries(candidates):
            if entry.outcome == LOST_OUTCOME:
                lost.add_range(entry.start, entry.stop)
            else:  # An interrupted run has written it.
                listed.remove_range(entry.start, entry.stop)
        for entries in self._read_batches(lost, omits_unknown, omitted_ids):
            target.history.write_entries(entries)
            for entry in entries:
                imported.add_range(entry.start, entry.stop)
        remaining = listed.subtract(imported)
        if remaining.bounds != target.manifest.lost_bounds:  # Peers copy what it does not list.
            target.vote_log.write_checkpoint(
                [
                    replace(item, lost_bounds=remaining.bounds)
                    if isinstance(item, ManifestRecord)
                    else item
                    for item in target.records
                ]
            )
        counts = imported.count_frames(), remaining.count_frames()
        return SectorImport(self._sector, *counts, sorted(omitted_ids))

    def _find_known_ids(self, frame: int) -> set[int]:
        """Return the IDs that the site has with the centre that the source had at frame."""
        epochs = self._source.epochs
        epoch = next((item for item in epochs[::-1] if item.first_frame <= frame), epochs[0])
        if epoch.first_frame not in self._known_ids:
            # Only the newest epochs record their centres. For an older one, all must match.
            items, configuration = self._source_items, epoch.configuration
            if configuration.payload:
                items = list(decode_settings(configuration).sector.intersections)
            known_ids = {item.id for item in items}.difference(
                item.id for item in items if not self._has_intersection(item)
            )
            if configuration.revision <= self._source_revision:
                known_ids |= self._inherited_ids
            self._known_ids[epoch.first_frame] = known_ids
        return self._known_ids[epoch.first_frame]

    def _has_intersection(self, other: Intersection) -> bool:
        return any(
            item.id == other.id and measure_distance_m(item, other) <= _MAX_CENTRE_DISTANCE_M
            for item in self._target_items
        )

    def _iterate_source(self, frames: FrameSet) -> Iterator[HistoryEntry]:
        with _name_errors(self._source.path):
            yield from self._source.iterate_entries(frames)

    def _read_batches(
        self, frames: FrameSet, omits_unknown: bool, omitted_ids: set[int]
    ) -> Iterator[list[HistoryEntry]]:
        entries, byte_count = [], 0
        for entry in self._iterate_source(frames):
            if (outcome := entry.outcome) == LOST_OUTCOME:
                continue
            row_ids = decode_results_and_hazards(outcome)[0]["intersection"].tolist()
            known_ids = self._find_known_ids(entry.start)
            if unknown_ids := set(row_ids) - known_ids:
                if not omits_unknown:
                    raise InputError(self._describe_unknown_id(min(unknown_ids), entry.start))
                omitted_ids |= unknown_ids
                if len(unknown_ids) == len(row_ids):
                    continue
                outcome = select_intersections(outcome, known_ids)
            entries.append(replace(entry, outcome=outcome))
            if (byte_count := byte_count + len(outcome)) >= _COMMIT_BYTES:
                yield entries
                entries, byte_count = [], 0
        yield entries

    def _describe_unknown_id(self, intersection_id: int, frame: int) -> str:
        name = next((item.name for item in self._source_items if item.id == intersection_id), "?")
        return (
            f"from frame {frame}, {self._source.path} has results of intersection "
            f"id:{intersection_id} ({name!r}), but the site has no intersection with that ID and "
            "centre. Add the intersection again if that ID is still free, or repeat the change of "
            "its centre, and then repeat the command. Otherwise pass --omit-unknown to import only "
            "the other intersections"
        )

"""Writes the outcomes of one volume's replica to the lost frames of a stopped replica."""

import contextlib
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Final, NamedTuple

from msgspec.structs import replace

from polefuse.backup.node_backup import describe_frames
from polefuse.config.geography import MAX_POLE_DISTANCE_M, measure_distance_m
from polefuse.config.revisions import descends_from, index_lineage
from polefuse.config.site import Intersection, Sector, Site
from polefuse.errors import InputError
from polefuse.results.rows import decode_results_and_hazards
from polefuse.results.selection import select_intersections
from polefuse.sector.settings import build_outage, decode_settings
from polefuse.server.disk.data_directory import DataDirectory
from polefuse.storage.frame_set import FrameSet
from polefuse.storage.requests import ManifestRecord
from polefuse.storage.saved_replica import SavedReplica
from polefuse.storage.values import LOST_OUTCOME, Epoch, HistoryEntry

# Results are relative to the centre, so an intersection with another one counts as different.
_MAX_CENTRE_DISTANCE_M: Final = 1.0
# An interrupted run loses at most this much of its work.
_COMMIT_BYTES: Final = 16 << 20
# The reasons for which frames are not imported.
_EXPIRED: Final = "they have expired under a lower retention_days than that of the volume"
_BEFORE_START: Final = "they precede the start of that sector"
_UNSTORED: Final = "this node lacks them; start it, and wait until `polefuse status` shows no lag"
_DAMAGED: Final = "their records are damaged; import another node's volume"
_UNKNOWN: Final = "the site has none of their intersections with that ID and centre"
_PARTIAL: Final = (
    "they would lack intersections that the site has, which would then not read as lost; repeat "
    "the changes of those intersections' centres, and then this command"
)


class SectorImport(NamedTuple):
    """What the import of the directory source_path has done for one sector."""

    sector: int
    source_path: Path
    imported: FrameSet
    lost_frame_count: int  # that remain
    omitted_ids: list[int]  # of the intersections whose results were left out
    skipped: dict[str, FrameSet]  # the source's results that were not imported, by reason

    def describe_problems(self, imports: Iterable["SectorImport"]) -> Iterator[str]:
        """Yield what neither this import nor one of imports has taken from source_path."""
        others = [item.imported for item in imports if item.sector == self.sector]
        for reason, frames in self.skipped.items():
            for imported in others:
                frames = frames.subtract(imported)
            if frames.bounds:
                yield (
                    f"sector {self.sector} did not get {describe_frames(frames)} of "
                    f"{self.source_path}: {reason}"
                )
        if self.omitted_ids:
            yield f"sector {self.sector} was imported without intersections {self.omitted_ids}"


@contextlib.contextmanager
def name_errors(source_path: Path) -> Iterator[None]:
    """Keep an error of the volume from being taken for one of the node's own directory."""
    try:
        yield
    except OSError as error:
        raise InputError(f"cannot read the volume's {source_path}: {error}") from None


def _list_versions(site: Site, sector_id: int, replica: SavedReplica) -> list[Sector]:
    """Return every version of the sector that site and replica still record."""
    sectors = [sector for sector in site.sectors if sector.id == sector_id]
    configurations = (epoch.configuration for epoch in replica.epochs)
    return sectors + [decode_settings(item).sector for item in configurations if item.payload]


def _list_used_ids(site: Site, sector_id: int) -> set[int]:
    sectors = (item for item in site.sectors if item.id == sector_id)
    return {key for item in sectors for key in item.used_intersection_ids}


def _find_common_revision(site: Site, source_site: Site) -> int:
    """Return the newest revision from which both sites descend, or -1."""
    if source_site.revision == 1:  # No checksum protects that file, so it vouches for nothing.
        return -1
    if descends_from(site, source_site):
        return source_site.revision
    common = index_lineage(site).items() & index_lineage(source_site).items()
    return max((revision for revision, _ in common), default=-1)


def _list_row_ids(outcome: bytes) -> set[int]:
    return set(decode_results_and_hazards(outcome)[0]["intersection"].tolist())


def _find_epoch(replica: SavedReplica, frame: int) -> Epoch:
    epochs = replica.epochs
    return next((item for item in epochs[::-1] if item.first_frame <= frame), epochs[0])


class SourceReplica:
    """A volume's replica of sector, and the site in that volume's configuration.

    Attributes:
        intersections: Every recorded version of the sector's intersections.
        used_ids: Their IDs, and those of the removed ones.
        other_ids: The IDs of the intersections in the other sectors of site.
    """

    def __init__(self, sector: int, site: Site, replica: SavedReplica) -> None:
        self.sector, self.site, self.replica = sector, site, replica
        versions = _list_versions(site, sector, replica)
        if any(item.id != sector for item in versions):
            raise InputError(f"{replica.path} is misplaced: it holds another sector")
        _validate_location(replica, site, sector)
        self.intersections = [item for version in versions for item in version.intersections]
        self.used_ids = {key for version in versions for key in version.used_intersection_ids}
        self.other_ids = {item.id for item in site.iterate_intersections()} - self.used_ids


def _validate_location(replica: SavedReplica, site: Site, sector: int) -> None:
    # Files of storage format 1 name no location.
    if replica.location and replica.location[:2] != (site.compute_identity(), sector):
        raise InputError(f"{replica.path} is misplaced: it holds {replica.location}")


class SectorImporter:
    """Imports source into the replica of sector in target, which is a data directory of site."""

    def __init__(
        self, sector: int, source: SourceReplica, site: Site, target: DataDirectory
    ) -> None:
        self._sector, self._source, source_site = sector, source.replica, source.site
        self._target = SavedReplica(target.get_sector_path(sector))
        _validate_location(self._target, site, sector)
        if not self._target.epochs or self._target.vote_log.has_lost_batches:
            raise InputError(
                f"{self._target.path} is empty or damaged; start the node, and wait until "
                "`polefuse status` shows a lag of 0"
            )
        self._source_items, self._other_ids = source.intersections, source.other_ids
        versions = _list_versions(site, sector, self._target)
        self._target_items = [item for version in versions for item in version.intersections]
        # The site has had these IDs with the centres that the source had up to this revision.
        self._inherited_ids = _list_used_ids(site, sector) & _list_used_ids(source_site, sector)
        self._common_revision = _find_common_revision(site, source_site)
        self._has_lower_retention = site.retention_frames < source_site.retention_frames
        self._known_ids: dict[int, set[int]] = {}  # by the first frame of a source's epoch
        self._served_ids: dict[int, set[int]] = {}  # by the first frame of a target's epoch
        self._nearby_ids = {
            item.id
            for item in self._source_items
            if self._has_intersection(item, MAX_POLE_DISTANCE_M)
        }
        self._omitted_ids: set[int] = set()
        self._skipped = defaultdict[str, FrameSet](FrameSet)

    def import_frames(self, omits_unknown: bool) -> SectorImport:
        """Write the source's outcomes of the target's lost frames."""
        target, listed = self._target, FrameSet(self._target.manifest.lost_bounds)
        # The manifest may predate the newest records, and so not list them as stored.
        candidates = self._select_offered_frames().subtract(target.known.subtract(listed))
        lost, imported, stored = FrameSet(), FrameSet(), FrameSet()
        for entry in target.iterate_entries(candidates):
            stored.add_range(entry.start, entry.stop)
            if entry.outcome == LOST_OUTCOME:
                lost.add_range(entry.start, entry.stop)
            else:  # An interrupted run has written it.
                listed.remove_range(entry.start, entry.stop)
        self._skipped[_UNSTORED] = candidates.subtract(stored)
        for entries in self._read_batches(lost.subtract(lost.subtract(candidates)), omits_unknown):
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
        return SectorImport(
            self._sector,
            self._source.path,
            imported,
            remaining.count_frames(),
            sorted(self._omitted_ids),
            self._skipped,
        )

    def _select_offered_frames(self) -> FrameSet:
        """Return the source's frames that lie in the retained history of the target."""
        source, target = self._source, self._target
        offered = source.known.subtract(FrameSet(source.manifest.lost_bounds))
        offered.remove_range(0, max(source.manifest.expiry_frame, source.epochs[0].first_frame))
        # An expiry frame at the sector's start has expired nothing.
        start_frame, expiry_frame = target.epochs[0].first_frame, target.manifest.expiry_frame
        retained = FrameSet(offered.bounds)
        retained.remove_range(0, max(start_frame, expiry_frame))
        if expiry_frame <= start_frame:
            self._skipped[_BEFORE_START] = offered.subtract(retained)
        elif self._has_lower_retention:
            self._skipped[_EXPIRED] = offered.subtract(retained)
        return retained

    def _find_known_ids(self, frame: int) -> set[int]:
        """Return the IDs that the site has with the centre that the source had at frame."""
        epoch = _find_epoch(self._source, frame)
        if epoch.first_frame not in self._known_ids:
            # Only the newest epochs record their centres. For an older one, all must match.
            items, configuration = self._source_items, epoch.configuration
            if configuration.payload:
                items = list(decode_settings(configuration).sector.intersections)
            known_ids = {item.id for item in items}.difference(
                item.id
                for item in items
                if not self._has_intersection(item, _MAX_CENTRE_DISTANCE_M)
            )
            if configuration.revision <= self._common_revision:
                known_ids |= self._inherited_ids
            self._known_ids[epoch.first_frame] = known_ids
        return self._known_ids[epoch.first_frame]

    def _has_intersection(self, other: Intersection, max_distance_m: float) -> bool:
        return any(
            item.id == other.id and measure_distance_m(item, other) <= max_distance_m
            for item in self._target_items
        )

    def _hides_loss(self, frame: int, omitted_ids: set[int]) -> bool:
        """Return whether frame, without omitted_ids, lacks an intersection that had a result.

        Readers take an intersection that an outcome lacks for one that was not in service.
        """
        epoch = _find_epoch(self._target, frame)
        if epoch.first_frame not in self._served_ids:
            self._served_ids[epoch.first_frame] = _list_row_ids(build_outage(epoch.configuration))
        served_ids = self._served_ids[epoch.first_frame]
        return not (
            omitted_ids.isdisjoint(served_ids)
            and omitted_ids.isdisjoint(self._nearby_ids)
            and served_ids.isdisjoint(self._other_ids)
        )

    def _iterate_source(self, frames: FrameSet) -> Iterator[HistoryEntry]:
        intact = FrameSet()
        with name_errors(self._source.path):
            for entry in self._source.iterate_entries(frames):
                intact.add_range(entry.start, entry.stop)
                yield entry
        self._skipped[_DAMAGED] = frames.subtract(intact)

    def _read_batches(self, frames: FrameSet, omits_unknown: bool) -> Iterator[list[HistoryEntry]]:
        entries, byte_count = [], 0
        for entry in self._iterate_source(frames):
            if (outcome := entry.outcome) == LOST_OUTCOME:
                continue
            row_ids, known_ids = _list_row_ids(outcome), self._find_known_ids(entry.start)
            if (unknown_ids := row_ids - known_ids) and not omits_unknown:
                raise InputError(self._describe_unknown_id(min(unknown_ids), entry.start))
            is_unknown = bool(unknown_ids) and unknown_ids == row_ids
            if is_unknown or self._hides_loss(entry.start, unknown_ids):
                reason = _UNKNOWN if is_unknown else _PARTIAL
                self._skipped[reason].add_range(entry.start, entry.stop)
                continue
            if unknown_ids:
                self._omitted_ids |= unknown_ids
                outcome = select_intersections(outcome, known_ids)
            entries.append(replace(entry, outcome=outcome))
            if (byte_count := byte_count + len(outcome)) >= _COMMIT_BYTES:
                yield entries
                entries, byte_count = [], 0
        yield entries

    def _describe_unknown_id(self, intersection_id: int, frame: int) -> str:
        items = [item for item in self._source_items if item.id == intersection_id]
        name = items[0].name if items else "?"
        poles = {pole.name: pole.id for item in items for pole in item.poles}
        return (
            f"from frame {frame}, {self._source.path} has results of intersection "
            f"id:{intersection_id} ({name!r}), but the site has no intersection with that ID and "
            f"centre. Add it again with former_intersection_id = {intersection_id} and "
            f"former_pole_id = {poles}, or repeat the change of its centre, and then repeat the "
            "command. To give up an intersection that the site lacks, pass --omit-unknown"
        )

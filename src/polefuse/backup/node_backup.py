"""Copies a node's data directory while the node writes to it."""

import contextlib
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Final, NamedTuple

from polefuse.backup.sector_backup import SectorBackup, verify_continuation
from polefuse.bundles.archives import read_bundle_archive
from polefuse.config.files import SECRET_DIRECTORY_MODE, SECRET_MODE, replace_file
from polefuse.config.site_directory import get_bundle_path
from polefuse.constants import FRAME_PERIOD_NS
from polefuse.durability import create_directory
from polefuse.errors import InputError
from polefuse.maps.documents import get_map_path, read_sector_map, save_sector_map
from polefuse.maps.index import read_map_index, update_map_index
from polefuse.replication.limits import MAX_UNSAVED_FRAMES
from polefuse.server.configuration.files import CONFIGURATION_FILE_NAME
from polefuse.server.configuration.node_assignment import (
    NodeAssignment,
    read_assignment,
)
from polefuse.server.disk.data_directory import LOCK_FILE_NAME, DataDirectory, RunEnd
from polefuse.storage.frame_set import FrameSet
from polefuse.storage.replica_directory import IDENTITY_FILE_NAME
from polefuse.storage.saved_replica import SavedReplica

# A running node gets this long to save a new frame and all earlier ones, as after a restart.
CATCH_UP_TIMEOUT_S: Final = 30.0
_POLL_INTERVAL_S: Final = 0.25
_UNKNOWN_END_ADVICE: Final = (
    "so it is unknown whether the newest results are absent; back up the other servers, or start "
    "the node and let it catch up"
)


class BackupSummary(NamedTuple):
    sector_count: int
    copied_bytes: int
    problems: list[str]  # why this backup alone cannot restore all results of the node's sectors


class _StartClock:
    """Bounds the frame in which the backup began, although this machine's clock may be wrong."""

    def __init__(self, source: DataDirectory) -> None:
        self._source = source
        self._wall_frame = time.time_ns() // FRAME_PERIOD_NS
        self._first_record: RunEnd | None = None
        self._group_frame: int | None = None
        self.read_start_frame()

    def read_start_frame(self) -> int:
        """Return the bound by the group clock once the node has written its run record again."""
        with contextlib.suppress(OSError, ValueError):
            record = self._source.read_run_end()
            self._first_record = self._first_record or record
            if record.frame > self._first_record.frame:
                frame = record.frame - 1  # The record names the time of its next write.
                self._group_frame = min(self._group_frame or frame, frame)
        return self._group_frame or self._wall_frame


@dataclass
class _SectorJob:
    """The backup of one replica, which is repeated until it has no problem."""

    source_path: Path
    output_path: Path
    is_running: bool
    clock: _StartClock
    run_end_frame: int  # until which a stopped node ran; 0 if it has not recorded that
    copied_bytes: int = 0
    problem: str | None = None
    _copied_bounds: list[int] | None = None
    _first_stop_frame: int | None = None
    _required_stop_frame: int | None = None

    def update_backup(self) -> None:
        if not (self.source_path / IDENTITY_FILE_NAME).exists():
            self.problem = "has no identity file; start the node once with this release"
            return
        source = SavedReplica(self.source_path)
        if not source.epochs:
            self.problem = "has no history yet"
        elif source.known.bounds != self._copied_bounds:
            self._copied_bounds = source.known.bounds
            verify_continuation(self.source_path, self.output_path)
            backup = SectorBackup(source, self.output_path)
            backup.update_files()
            self.copied_bytes += backup.copied_bytes
            self.problem = self._describe_gap(source, backup.held)

    def _describe_gap(self, source: SavedReplica, held: FrameSet) -> str | None:
        if self._first_stop_frame is None:
            self._first_stop_frame = source.stop_frame
        # The next manifest may still lack results that were delivered before the backup began.
        current_frame = max(self._first_stop_frame, self.clock.read_start_frame())
        if self._required_stop_frame is None and source.stop_frame > current_frame:
            self._required_stop_frame = source.stop_frame
        first_frame = source.epochs[0].first_frame
        stop_frame = self._required_stop_frame or source.stop_frame - MAX_UNSAVED_FRAMES
        absent = FrameSet((first_frame, max(stop_frame, first_frame))).subtract(held)
        if (damaged := source.known.subtract(held)).bounds:
            return (
                f"has no intact record of {describe_frames(damaged)}; the node repairs them when "
                "they are read from it"
            )
        if absent.count_frames():
            return f"lacks {describe_frames(absent)}; wait until `polefuse status` shows no lag"
        if self.is_running and self._required_stop_frame is None:
            return f"saves no results from frame {source.stop_frame} on; see `polefuse status`"
        tail = FrameSet()
        tail.add_range(max(stop_frame, first_frame), self.run_end_frame - MAX_UNSAVED_FRAMES)
        if not self.is_running and (absent := tail.subtract(held)).bounds:
            return (
                f"lacks {describe_frames(absent)}, because the node lagged or had no peer when it "
                "stopped; back up the other servers, or start the node and let it catch up"
            )
        return None


def describe_frames(frames: FrameSet) -> str:
    """Return the count and the extent of the non-empty frames."""
    return f"{frames.count_frames()} frames from {frames.bounds[0]} to {frames.bounds[-1] - 1}"


def back_up_node(
    data_path: Path, output_path: Path, timeout_s: float = CATCH_UP_TIMEOUT_S
) -> BackupSummary:
    """Make output_path a copy of data_path. An earlier backup there is brought up to date."""
    source, output = data_path.resolve(), output_path.resolve()
    if source.is_relative_to(output) or output.is_relative_to(source):
        raise InputError(f"--output {output_path} overlaps the data directory {data_path}")
    try:
        assignment = read_assignment(source)
        if assignment and not assignment.sectors:
            return BackupSummary(0, 0, [])  # Files without a sector would not count as a backup.
        if not any(source.glob("sector-*/*.index")):
            raise InputError(f"{data_path} holds no saved results; is its volume mounted?")
        return _back_up_directory(
            DataDirectory(source), DataDirectory(output), assignment, timeout_s
        )
    except OSError as error:
        cause = error.strerror or error
        raise InputError(f"{error.filename or output_path}: {cause}") from None


def _back_up_directory(
    source: DataDirectory,
    output: DataDirectory,
    assignment: NodeAssignment | None,
    timeout_s: float,
) -> BackupSummary:
    names = {path.name for path in output.path.glob("*")} - {LOCK_FILE_NAME, "lost+found"}
    if names and not output.list_sector_paths():
        raise InputError(f"--output {output.path} is neither empty nor a backup")
    create_directory(output.path, SECRET_DIRECTORY_MODE)
    output.acquire_lock()
    paths, problems = source.list_sector_paths(), []
    try:
        is_running = source.is_locked()
        run_end_frame, is_final = (0, True) if is_running else source.read_run_end()
        if not is_final:
            problems.append(
                f"{source.path} has no record of when its node stopped, as after a failure of the "
                f"machine or with version 0.2.0, {_UNKNOWN_END_ADVICE}"
            )
    except (OSError, ValueError) as error:
        is_running, run_end_frame = False, 0
        problems.append(
            f"{source.path / LOCK_FILE_NAME} is unreadable ({error}), {_UNKNOWN_END_ADVICE}"
        )
    # The directory of a replica that has left the node is of no use to a restore.
    if assignment:
        paths = [source.get_sector_path(sector.id) for sector in assignment.sectors]
    clock = _StartClock(source)
    jobs = [
        _SectorJob(path, output.path / path.name, is_running, clock, run_end_frame)
        for path in paths
    ]
    for job in jobs:
        verify_continuation(job.source_path, job.output_path)
    for job in jobs:
        create_directory(job.output_path)
    # A restored replica cannot start without these, so they precede its history.
    problems += _copy_bundles(source.path, output.path, assignment)
    if assignment:
        problems += _copy_maps(source.path, output.path, assignment, timeout_s * is_running)
        replace_file(output.path / CONFIGURATION_FILE_NAME, assignment.content, SECRET_MODE)
    for job in jobs:
        job.update_backup()
    deadline_s = time.monotonic() + timeout_s * is_running
    while time.monotonic() < deadline_s and (pending := [job for job in jobs if job.problem]):
        time.sleep(_POLL_INTERVAL_S)
        for job in pending:
            job.update_backup()
    problems += [f"{job.source_path} {job.problem}" for job in jobs if job.problem]
    return BackupSummary(len(jobs), sum(job.copied_bytes for job in jobs), problems)


def _copy_maps(
    source: Path, output: Path, assignment: NodeAssignment, timeout_s: float
) -> Iterator[str]:
    """Copy the maps in use, and yield a problem for each that the node lacks after timeout_s."""
    deadline_s, is_complete = time.monotonic() + timeout_s, True
    for _, map_hash in assignment.site.map_hashes:
        while read_sector_map(output, map_hash) is None:
            if content := read_sector_map(source, map_hash):
                save_sector_map(output, content)
            elif time.monotonic() < deadline_s:
                time.sleep(_POLL_INTERVAL_S)
            else:
                yield f"{get_map_path(source, map_hash)} is missing or damaged; restart the node"
                is_complete = False
                break
    if is_complete:
        update_map_index(output, assignment.site, had_maps=bool(read_map_index(source).revision))


def _pack_site_bundle(site_bundle: str, bundle_hash: str) -> bytes | None:
    """Return the archive of site_bundle if that is a built-in bundle with bundle_hash."""
    # Imported here because a site without rollouts needs no Numba for its backups.
    from polefuse.codec.bundle import load_bundle
    from polefuse.codec.bundle_archive import pack_bundle

    with contextlib.suppress(InputError):
        if load_bundle(site_bundle).hash == bundle_hash:
            return pack_bundle(site_bundle)
    return None


def _copy_bundles(source: Path, output: Path, assignment: NodeAssignment | None) -> Iterator[str]:
    """Copy the intact archives, and yield a problem for each required one that stays absent."""
    sectors, pattern = assignment.sectors if assignment else [], get_bundle_path(source, "*")
    required_hashes = {item for sector in sectors for item in sector.bundle_hashes}
    present_hashes = {path.stem for path in pattern.parent.glob(pattern.name)}
    for bundle_hash in sorted(present_hashes | required_hashes):
        if read_bundle_archive(output, bundle_hash) is not None:
            continue
        content = read_bundle_archive(source, bundle_hash)
        if assignment and not content:
            content = _pack_site_bundle(assignment.site.bundle, bundle_hash)
        if content is not None:
            create_directory((path := get_bundle_path(output, bundle_hash)).parent)
            replace_file(path, content)
        elif bundle_hash in required_hashes:
            yield f"{get_bundle_path(source, bundle_hash)} is missing or damaged; restart the node"

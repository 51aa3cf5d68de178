"""Adds the results of a late volume or backup to a stopped node, for frames that read as lost.

The node's peers then copy them. Nothing is deleted or replaced, and the volume is only read.
"""

import os
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from polefuse.backup.sector_import import SectorImport, SectorImporter, SourceReplica, name_errors
from polefuse.config.site import Sector, Site
from polefuse.errors import InputError
from polefuse.server.configuration.files import CONFIGURATION_FILE_NAME
from polefuse.server.configuration.node_assignment import NodeAssignment, read_assignment
from polefuse.server.disk.data_directory import DataDirectory
from polefuse.server.disk.generations import has_history
from polefuse.storage.saved_replica import SavedReplica


class ImportSummary(NamedTuple):
    sectors: list[SectorImport]
    problems: list[str]  # Each names results of the volumes that were not imported.


def import_volumes(
    volume_paths: Sequence[Path], data_path: Path, omits_unknown: bool = False
) -> ImportSummary:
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
        summary = ImportSummary([], [])
        for sector in sorted({key for path in volumes for key in _list_sector_ids(path)}):
            imports = []
            for source in _load_sources(volumes, sector):
                targets = _find_targets(source, assignment.site) if source.replica.epochs else []
                if problem := _describe_unserved_source(source, targets, assignment):
                    summary.problems.append(problem)
                for item in filter(assignment.sectors.__contains__, targets):
                    importer = SectorImporter(item.id, source, assignment.site, target)
                    imports.append(importer.import_frames(omits_unknown))
            summary.sectors.extend(imports)
            summary.problems.extend(x for item in imports for x in item.describe_problems(imports))
        return summary._replace(problems=list(dict.fromkeys(summary.problems)))
    except OSError as error:
        raise InputError(f"{error.filename or data_path}: {error.strerror or error}") from None


def _list_sector_ids(volume_path: Path) -> list[int]:
    paths = filter(has_history, DataDirectory(volume_path).list_sector_paths())
    suffixes = (path.name.removeprefix("sector-") for path in paths)
    return [int(suffix) for suffix in suffixes if suffix.isdecimal()]


def _load_sources(volumes: Mapping[Path, NodeAssignment], sector: int) -> list[SourceReplica]:
    """Return the volumes' replicas of sector, with the results that their votes together prove."""
    replicas = []
    for path, volume in volumes.items():
        if (sector_path := DataDirectory(path).get_sector_path(sector)).is_dir():
            with name_errors(sector_path):
                if has_history(sector_path):
                    replica = SavedReplica(sector_path, reads_format_1=True)
                    replica.add_unlisted_results()
                    replicas.append((volume, replica))
    for volume, replica in replicas:
        others = (item for other, item in replicas if other.node != volume.node)
        replica.add_proven_results([vote for item in others for vote in item.votes])
    return [SourceReplica(sector, volume.site, replica) for volume, replica in replicas]


def _find_targets(source: SourceReplica, site: Site) -> list[Sector]:
    """Return the sectors of site that continue source. One that was added again has any ID."""
    return [
        sector
        for sector in site.sectors
        if not source.used_ids.isdisjoint(sector.used_intersection_ids)
        and (
            sector.id == source.sector or source.other_ids.isdisjoint(sector.used_intersection_ids)
        )
    ]


def _describe_unserved_source(
    source: SourceReplica, targets: Sequence[Sector], assignment: NodeAssignment
) -> str | None:
    """Return why the node of assignment cannot take all results of source, whatever its frames."""
    if not source.replica.epochs:
        return f"{source.replica.path} has no intact vote file; import another node's volume"
    if not targets:
        names = {item.id: item.name for item in source.intersections}
        listing = ", ".join(f"id:{key} ({name!r})" for key, name in sorted(names.items()))
        return (
            f"{source.replica.path} holds a sector that the site lacks, with the intersections "
            f"{listing}. Add them to a new sector with those IDs in the column "
            "former_intersection_id, and repeat the command"
        )
    for sector in (item for item in targets if item not in assignment.sectors):
        node_names = " or ".join(assignment.site.get_node(node).name for node in sector.node_ids)
        return f"this node has no replica of sector {sector.id}; import it on node {node_names}"
    return None


def _load_assignment(path: Path) -> NodeAssignment:
    (path / CONFIGURATION_FILE_NAME).stat()  # Its error names the cause.
    if (assignment := read_assignment(path)) is None:
        raise InputError(
            f"{path / CONFIGURATION_FILE_NAME} is unreadable or damaged, so nothing tells which "
            "intersections the IDs in that directory name"
        )
    return assignment

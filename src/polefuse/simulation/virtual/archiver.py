"""Archives a finished virtual run from its replicas' history."""

from pathlib import Path

from polefuse.archive.layout import create_archive
from polefuse.archive.store import Store
from polefuse.archive.writer import ShardWriter, merge_sectors
from polefuse.client.connection import HistoryGap
from polefuse.client.history import HistoryEvent
from polefuse.config.topology import build_topology
from polefuse.replication.interface import ReadStatus
from polefuse.simulation.virtual.sector_simulation import SectorSimulation


def read_history(simulation: SectorSimulation, frames: range) -> list[HistoryEvent]:
    """Return the shard's outcomes of frames. A frame that no replica can read counts as lost."""
    events: list[HistoryEvent] = []
    while frames:
        answer = simulation.read_outcomes(frames)
        if answer and answer.outcomes:
            events += enumerate(answer.outcomes, frames.start)
            frames = frames[len(answer.outcomes) :]
            continue
        stop_frame = max(answer.stop_frame if answer else frames.stop, frames.start + 1)
        if answer and answer.status is ReadStatus.BEFORE_START:
            events.append(HistoryGap("before_start", frames.start, stop_frame))
        else:
            is_expired = answer and answer.status is ReadStatus.EXPIRED
            events.append(HistoryGap("expired" if is_expired else "lost", frames.start, stop_frame))
        frames = range(stop_frame, frames.stop)
    return events


def archive_sector(directory: Path, simulation: SectorSimulation) -> None:
    """Write the shard's recorded frames to directory, if simulation has its first sector."""
    context, store = simulation.context, Store(str(directory))
    topology = build_topology(context.site)
    if (shard := merge_sectors(topology).get(context.sector.id)) is None:
        return
    create_archive(store, topology.name, topology.first_frame)
    writer = ShardWriter(store, shard, period=context.recorded_frames)
    writer.update_shard(shard, topology.revision, b"")
    writer.resume_archive(context.recorded_frames.start)
    while not writer.is_finished:
        frames = writer.get_missing_frames()
        writer.write_minute(frames, read_history(simulation, frames))

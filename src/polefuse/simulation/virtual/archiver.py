"""Archives a finished virtual run from its replicas' history."""

from pathlib import Path

from polefuse.archive.layout import create_archive
from polefuse.archive.store import Store
from polefuse.archive.writer import HistoryEvent, SectorWriter
from polefuse.client.connection import HistoryGap
from polefuse.config.topology import build_topology
from polefuse.replication.interface import ReadStatus
from polefuse.simulation.virtual.sector_simulation import SectorSimulation


def read_history(simulation: SectorSimulation, frames: range) -> list[HistoryEvent]:
    """Return what the replicas have of frames. A frame that none can read counts as lost."""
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
    """Write the recorded frames of simulation to the archive in directory."""
    context, store = simulation.context, Store(str(directory))
    topology = build_topology(context.site)
    create_archive(store, topology.name, topology.first_frame)
    sector = next(item for item in topology.sectors if item.id == context.sector.id)
    writer = SectorWriter(store, sector, period=context.recorded_frames)
    writer.update_sector(sector, topology.revision, {})
    writer.resume_archive(context.recorded_frames.start)
    while not writer.is_finished:
        frames = writer.get_missing_frames()
        writer.write_minute(frames, read_history(simulation, frames))

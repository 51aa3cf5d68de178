"""Merges the replicas' traces of a frame, and names the cause of a delay or an abstain."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import Final

import msgspec

from polefuse.client.connection import TRANSIENT_ERRORS, Connection, ServiceUnavailableError
from polefuse.config.topology import ReplicaUrl
from polefuse.sector.trace import FrameTrace

# A stage that takes longer than this is named as a cause.
_SLOW_STAGE_MS: Final = 25
_SLOW_PLANNED_CLOSE_MS: Final = 75
_ABSTAIN_CAUSES: Final = {
    "no_evidence": "no usable upload from their poles for three frames",
    "failover": "a standby decided the frame without its uploads",
    "overload": "the worker had no time to fuse the frame",
    "outage": "no two replicas could vote in time",
}


class FrameExplanation(msgspec.Struct, frozen=True):
    """The way of a frame's first copy. The four stages add up to latency_ms."""

    sector: int
    frame: int
    owner_node: int | None
    author_node: int | None
    latency_ms: float | None  # None if no replica that answered has streamed the frame
    stages_ms: dict[str, float]  # collect, fuse, commit, publish; empty without the author's trace
    causes: list[str]
    traces: dict[int, FrameTrace]  # by node


def explain_frame(sector: int, frame: int, traces: Mapping[int, FrameTrace]) -> FrameExplanation:
    """Merge the traces of frame, which are by node."""
    streamed = [trace for trace in traces.values() if trace.published_ms is not None]
    if not streamed:
        causes = ["no replica that answered learned the frame in time to stream it"]
        return FrameExplanation(sector, frame, None, None, None, {}, causes, dict(traces))
    first = min(streamed, key=lambda trace: trace.published_ms or 0.0)
    owner = next((trace.owner_node for trace in streamed if trace.owner_node is not None), None)
    author, stages_ms, causes = first.author_node, {}, []
    if owner is None:
        causes.append("the frame had no plan, because an earlier frame was not decided in time")
    elif author not in (None, owner):
        causes.append(f"node {author} took over: {_describe_owner(owner, traces.get(owner))}")
    if author is not None and author in traces:
        stages_ms = _compute_stages_ms(traces[author], first)
    if author is not None and stages_ms:
        causes += _describe_slow_stages(author, stages_ms, traces)
    elif author is not None:
        causes.append(f"the stages are unknown, because node {author} is down or has restarted")
    causes += [
        f"{count} abstained ({reason}): {_ABSTAIN_CAUSES.get(reason, 'see the result')}"
        for reason, count in first.abstain_counts.items()
    ]
    latency_ms = first.published_ms
    return FrameExplanation(sector, frame, owner, author, latency_ms, stages_ms, causes, {**traces})


def _compute_stages_ms(author: FrameTrace, first: FrameTrace) -> dict[str, float]:
    ends_ms = author.closed_ms, author.proposed_ms, first.decided_ms, first.published_ms
    stages_ms, start_ms = {}, 0.0
    for name, end_ms in zip(("collect", "fuse", "commit", "publish"), ends_ms, strict=True):
        if end_ms is None:
            return {}
        stages_ms[name], start_ms = round(end_ms - start_ms, 1), end_ms
    return stages_ms


def _describe_core_wait(delay_ms: float, traces: Mapping[int, FrameTrace]) -> str | None:
    """Name the node of traces that waited longest for a core, if that explains half of delay_ms.

    Every other duration in a trace is elapsed time, which includes this wait.
    """
    wait_ms, node = max((trace.core_wait_ms or 0, node) for node, trace in traces.items())
    if wait_ms <= max(delay_ms, _SLOW_STAGE_MS) / 2:
        return None
    return f"the worker on node {node} waited {wait_ms:.0f} ms for a CPU core"


def _describe_owner(node: int, trace: FrameTrace | None) -> str:
    if trace is None or trace.published_ms is None:
        return f"node {node} has no record of the frame, so it was down, paused or cut off"
    lag_ms, write_ms = trace.timer_lag_ms or 0, trace.vote_write_ms or 0
    if cause := _describe_core_wait(max(lag_ms, write_ms), {node: trace}):
        return cause
    if lag_ms > _SLOW_STAGE_MS:
        return f"the worker on node {node} ran {lag_ms:.0f} ms behind its timers"
    if trace.proposed_ms is None:
        return f"node {node} had not closed the frame"
    if write_ms > _SLOW_STAGE_MS:
        return f"the disk of node {node} took {write_ms:.0f} ms for a vote"
    return f"node {node} proposed at {trace.proposed_ms:.0f} ms and got no quorum in time"


def _describe_late_close(author: int, wait_ms: float, traces: Mapping[int, FrameTrace]) -> str:
    trace = traces[author]
    # The other replicas relay uploads to the author.
    if cause := _describe_core_wait(wait_ms, traces):
        return cause
    if (trace.timer_lag_ms or 0) > wait_ms / 2:
        return f"the worker on node {author} ran behind its timers"
    if trace.missing_receiver_node is not None:
        return f"no upload came through node {trace.missing_receiver_node}"
    return "uploads were slow or lost"


def _describe_slow_votes(commit_ms: float, traces: Mapping[int, FrameTrace]) -> str:
    if cause := _describe_core_wait(commit_ms, traces):
        return cause
    delays = [(commit_ms / 2, "the network between the replicas was slow, or a voter failed")]
    for node, trace in traces.items():
        wait = _describe_core_wait(trace.vote_write_ms or 0, {node: trace})
        delays.append((trace.vote_write_ms or 0, wait or f"the disk of node {node} was slow"))
        delays.append((trace.timer_lag_ms or 0, f"the worker on node {node} was busy"))
    return max(delays)[1]


def _describe_slow_stages(
    author: int, stages_ms: Mapping[str, float], traces: Mapping[int, FrameTrace]
) -> list[str]:
    trace = traces[author]
    stages: list[tuple[str, str | None]] = []  # descriptions and causes
    if (planned_ms := trace.planned_close_ms or 0) > _SLOW_PLANNED_CLOSE_MS:
        cause = _describe_core_wait(planned_ms - _SLOW_PLANNED_CLOSE_MS, traces)
        stages.append((f"the plan expected uploads until {planned_ms:.0f} ms", cause))
    wait_ms = stages_ms["collect"] - planned_ms
    if trace.owner_node == author and wait_ms > _SLOW_STAGE_MS:
        cause = _describe_late_close(author, wait_ms, traces)
        stages.append((f"closed {wait_ms:.0f} ms after the plan", cause))
    if (fuse_ms := stages_ms["fuse"]) > _SLOW_STAGE_MS:
        cause = _describe_core_wait(fuse_ms, {author: trace})
        stages.append((f"fusion on node {author} took {fuse_ms:.0f} ms", cause))
    if (commit_ms := stages_ms["commit"]) > _SLOW_STAGE_MS:
        cause = _describe_slow_votes(commit_ms, traces)
        stages.append((f"the votes took {commit_ms:.0f} ms", cause))
    if (publish_ms := stages_ms["publish"]) > _SLOW_STAGE_MS:
        cause = _describe_core_wait(publish_ms, traces)
        stages.append((f"sending to subscribers took {publish_ms:.0f} ms", cause))
    return [f"{description}: {cause}" if cause else description for description, cause in stages]


async def _fetch_traces(
    connection: Connection, sector: int, replicas: Sequence[ReplicaUrl], query: str
) -> dict[int, dict[int, FrameTrace]]:
    """Return the traces that match query by frame and node, from the replicas that answer."""
    traces: dict[int, dict[int, FrameTrace]] = defaultdict(dict)

    async def fetch_from_replica(replica: ReplicaUrl) -> bool:
        with contextlib.suppress(*TRANSIENT_ERRORS):
            body = await connection.fetch_body(f"{replica.url}/v1/sectors/{sector}/trace?{query}")
            for trace in msgspec.json.decode(body, type=list[FrameTrace]):
                traces[trace.frame][replica.node] = trace
            return True
        return False

    if not any(await asyncio.gather(*map(fetch_from_replica, replicas))):
        raise ServiceUnavailableError(f"none of the replicas of sector {sector} answered")
    return traces


async def find_notable_frames(
    connection: Connection, sector: int, replicas: Sequence[ReplicaUrl], min_latency_ms: int
) -> list[int]:
    """Return the newest frames that any of replicas reports as slow, taken over or abstaining."""
    query = f"min_latency_ms={min_latency_ms}"
    return sorted(await _fetch_traces(connection, sector, replicas, query))


async def explain_frames(
    connection: Connection, sector: int, replicas: Sequence[ReplicaUrl], frames: Sequence[int]
) -> list[FrameExplanation]:
    """Return the explanations of those of frames that any of replicas has traced."""
    query = "frames=" + ",".join(map(str, frames))
    traces = await _fetch_traces(connection, sector, replicas, query) if frames else {}
    return [explain_frame(sector, frame, traces[frame]) for frame in sorted(traces)]

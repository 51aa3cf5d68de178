"""Subscribers that record every copy that they receive, and reread past results."""

import asyncio
import contextlib
import itertools
import time
from collections import defaultdict
from collections.abc import Mapping, Sequence
from functools import partial
from random import Random

import aiohttp
import msgspec
import uvloop

from polefuse.client.connection import TRANSIENT_ERRORS
from polefuse.client.replica_selection import (
    ROUTE_LIFETIME_RANGE_S,
    SELECTION_INTERVAL_S,
    ReplicaSelector,
)
from polefuse.config.topology import SectorRoute
from polefuse.constants import FRAME_PERIOD_NS, MILLISECOND_NS, SECOND_NS
from polefuse.evaluation.records import RecordBuffer
from polefuse.simulation.real.fault_board import FaultBoard
from polefuse.simulation.real.live_stream import LiveStream
from polefuse.simulation.real.node_api import NodeApi
from polefuse.simulation.real.recorder import RecorderQueue
from polefuse.simulation.real.rereads import RETRY_INTERVAL_S, Endpoint, Rereader
from polefuse.simulation.real.result_formats import RESULT_FORMATS
from polefuse.simulation.recording.lag import LagRecorder
from polefuse.simulation.recording.results import Delivery, RereadRecorder
from polefuse.simulation.scenario import AddIntersections, PartitionNode, Scenario
from polefuse.simulation.sector_context import SectorContext
from polefuse.simulation.subscriber_behaviour import (
    SubscriberStalls,
    generate_reread_samples,
    list_replicas,
)

_TIMEOUT = aiohttp.ClientTimeout(sock_connect=2, sock_read=3)
_ROUTE_TIMEOUT = aiohttp.ClientTimeout(total=0.5)
_ROUTE_POLL_INTERVAL_S = 1
_LAG_PROBE_INTERVAL_NS = 10 * MILLISECOND_NS
_BATCH_DELIVERY_COUNT = 1024


def _list_endpoints(context: SectorContext) -> list[Endpoint]:
    return [
        Endpoint(replica.node, context.site.get_node(replica.node).get_api_url(replica.worker))
        for replica in list_replicas(context)
    ]


def _can_list_intersections(scenario: Scenario) -> bool:
    """A node refuses a stream that lists an intersection before it has been added."""
    return scenario.subscribers.connections == "per_sector" and not scenario.has_event(
        AddIntersections
    )


def group_contexts(contexts: Sequence[SectorContext]) -> list[list[SectorContext]]:
    """Return the sectors that share their streams: as in the client, those of one shard."""
    groups: dict[int, list[SectorContext]] = {}
    for context in contexts:
        sector = context.shard if _can_list_intersections(context.scenario) else context.sector
        groups.setdefault(sector.id, []).append(context)
    return list(groups.values())


def _build_stream_paths(
    context: SectorContext, ids: list[int], stalls: SubscriberStalls
) -> dict[int, str]:
    """Return each stream's path, by its first intersection. A stalling subscriber shares none."""
    is_per_sector = context.scenario.subscribers.connections == "per_sector"
    shared_ids = [key for key in ids if is_per_sector and not stalls.is_ever_stalled(key)]
    paths = {key: f"/v1/intersections/{key}/results" for key in ids if key not in shared_ids}
    if shared_ids:
        is_listed = shared_ids != ids or (
            context.shard.joined_sectors and _can_list_intersections(context.scenario)
        )
        query = f"?intersections={','.join(map(str, shared_ids))}" if is_listed else ""
        paths[shared_ids[0]] = f"/v1/sectors/{context.sector.id}/results{query}"
    return paths


class _ShardSubscribers:
    """Keeps every intersection of contexts, one group of group_contexts, subscribed."""

    def __init__(
        self,
        contexts: Sequence[SectorContext],
        api: NodeApi,
        fault_board: FaultBoard,
        queue: RecorderQueue,
        group: asyncio.TaskGroup,
    ) -> None:
        context = contexts[0]
        self.endpoints: list[Endpoint] = _list_endpoints(context)  # in priority order
        self._slow_endpoint: Endpoint | None = None
        self._api = api
        self._has_partitions = context.scenario.has_event(PartitionNode)
        self._fault_board = fault_board
        self._queue = queue
        self.group = group
        self._format = RESULT_FORMATS[context.scenario.subscribers.stream]
        self._stalls = SubscriberStalls(context)
        self._sector_ids: dict[int, int] = {  # by intersection ID
            key: item.sector.id
            for item in contexts
            for key in item.layout.intersection_ids.tolist()
        }
        self._paths = _build_stream_paths(context, list(self._sector_ids), self._stalls)
        self._read_time_ns = context.read_time_ns
        self._follows_all = context.scenario.subscribers.replicas == "all"
        self._newest_messages: dict[int, dict[Endpoint, bytes]] = {key: {} for key in self._paths}
        self._connect_locks: dict[Endpoint, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._messages: dict[bytes, bytes] = {}  # those of _deliveries
        self._deliveries = defaultdict[int, list[Delivery]](list)  # by sector ID
        self._supervisors = [
            group.create_task(self._maintain_streams(key, Random(f"{context.scenario.seed} {key}")))
            for key in self._paths
        ]

    def close(self) -> None:
        for task in self._supervisors:
            task.cancel()

    async def _maintain_streams(self, intersection: int, random: Random) -> None:
        selector, messages = ReplicaSelector[Endpoint](random), self._newest_messages[intersection]
        streams: dict[Endpoint, asyncio.Task[None]] = {}
        # Independent subscribers do not check their streams at the same instant.
        delay_s = SELECTION_INTERVAL_S * (1 + random.random())
        try:
            while True:
                selected: Sequence[Endpoint] = self.endpoints
                if not self._follows_all:
                    frames = {key: self._format.parse_frame(data) for key, data in messages.items()}
                    selected = selector.select_replicas(
                        selected, frames, time.monotonic(), slow_replica=self._slow_endpoint
                    )
                for endpoint in streams.keys() - selected:
                    streams.pop(endpoint).cancel()
                for endpoint in selected - streams.keys():
                    stream = self._keep_subscribed(intersection, endpoint)
                    streams[endpoint] = self.group.create_task(stream)
                await asyncio.sleep(delay_s)
                delay_s = SELECTION_INTERVAL_S
        finally:
            for task in streams.values():
                task.cancel()

    async def follow_route(self, session: aiohttp.ClientSession) -> None:
        """Ask the endpoints in turn for the sector's replicas, which an operator may change."""
        routes: dict[Endpoint, list[Endpoint]] = {}  # by the endpoint that answered
        for poll_count in itertools.count():
            await asyncio.sleep(_ROUTE_POLL_INTERVAL_S)
            source = self.endpoints[poll_count % len(self.endpoints)]
            route = await self._fetch_route(session, source)
            routes[source] = (
                [Endpoint(item.node, item.url) for item in route.replicas] if route else []
            )
            # A replica may have an old configuration, so one is dropped only when none lists it.
            listed = [item for endpoint in self.endpoints for item in routes.get(endpoint, ())]
            self.endpoints = list(dict.fromkeys(listed)) or self.endpoints

    async def follow_slow_node(self, session: aiohttp.ClientSession, random: Random) -> None:
        """Learn which replica lacks CPU time, as often as the client renews its route."""
        while True:
            await asyncio.sleep(random.uniform(*ROUTE_LIFETIME_RANGE_S))
            for source in self.endpoints:
                if route := await self._fetch_route(session, source):
                    slow_endpoints = (x for x in self.endpoints if x.node == route.slow_node)
                    self._slow_endpoint = next(slow_endpoints, None)
                    break

    def submit_deliveries(self) -> None:
        for sector, deliveries in self._deliveries.items():
            self._queue.submit_batch(sector, deliveries)
        self._deliveries.clear()
        self._messages.clear()

    async def _fetch_route(
        self, session: aiohttp.ClientSession, source: Endpoint
    ) -> SectorRoute | None:
        url = f"{source.base_url}/v1/intersections/{min(self._sector_ids)}"
        with contextlib.suppress(*TRANSIENT_ERRORS):
            async with session.get(url, timeout=_ROUTE_TIMEOUT) as response:
                response.raise_for_status()
                return msgspec.json.decode(await response.read(), type=SectorRoute)
        return None

    async def _keep_subscribed(self, intersection: int, endpoint: Endpoint) -> None:
        while True:
            with contextlib.closing(await self._request_stream(intersection, endpoint)) as stream:
                await stream.wait_for_end()
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _request_stream(self, intersection: int, endpoint: Endpoint) -> LiveStream:
        """Retry until endpoint answers. Concurrent attempts would stall the other streams."""
        url = endpoint.base_url + self._paths[intersection]
        headers = self._api.headers | {"Accept": self._format.live_media_type}
        receive = partial(self._receive_messages, self._newest_messages[intersection], endpoint)
        may_block = self._has_partitions or self._stalls.is_ever_stalled(intersection)
        is_blocked = partial(self._is_blocked, intersection, endpoint.node) if may_block else None
        async with self._connect_locks[endpoint]:
            while True:
                stream = LiveStream(self._format.split_messages, receive, is_blocked)
                with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
                    stack.callback(stream.close)
                    await stream.send_request(url, headers, self._api.tls_context)
                    stack.pop_all()
                    return stream
                await asyncio.sleep(RETRY_INTERVAL_S)

    def _receive_messages(
        self, newest_messages: dict[Endpoint, bytes], endpoint: Endpoint, messages: list[bytes]
    ) -> None:
        received_ns, newest_messages[endpoint] = self._read_time_ns(), messages[-1]
        for message in messages:
            # A packed stream also has the sectors of the shard that another process follows.
            sector = self._sector_ids.get(self._format.parse_intersection(message))
            if sector is not None:
                # Equal copies become one object, which the queue serializes once.
                delivery = self._messages.setdefault(message, message), received_ns
                self._deliveries[sector].append(delivery)
        if max(map(len, self._deliveries.values()), default=0) >= _BATCH_DELIVERY_COUNT:
            self.submit_deliveries()

    def _is_blocked(self, intersection: int, node: int) -> bool:
        is_unreachable = self._fault_board.get_faults(node).drops_to_subscribers
        return is_unreachable or self._stalls.is_stalled(intersection, self._read_time_ns())


async def _probe_lag(context: SectorContext, lags: Sequence[LagRecorder]) -> None:
    """Record the greatest lag of each frame period for every sector of the process."""
    now_ns, end_ns = context.read_time_ns(), context.end_ns - 2 * FRAME_PERIOD_NS
    while now_ns < end_ns:
        max_lag_ns, period_end_ns = 0, now_ns + FRAME_PERIOD_NS
        while (due_ns := now_ns + _LAG_PROBE_INTERVAL_NS) < period_end_ns:
            await asyncio.sleep(_LAG_PROBE_INTERVAL_NS / SECOND_NS)
            now_ns = context.read_time_ns()
            max_lag_ns = max(max_lag_ns, now_ns - due_ns)
        for lag in lags:
            lag.record_lag(now_ns, max_lag_ns)


async def _reread_samples(
    context: SectorContext, rereader: Rereader, subscribers: _ShardSubscribers
) -> None:
    """Return at the end of the run, when the sampled rereads may still be running."""
    for time_ns, intersection, frame, replica_index in generate_reread_samples(context):
        await asyncio.sleep((time_ns - context.read_time_ns()) / SECOND_NS)
        endpoint = subscribers.endpoints[replica_index]
        subscribers.group.create_task(rereader.reread_result(endpoint, intersection, frame))
    await asyncio.sleep((context.end_ns - context.read_time_ns()) / SECOND_NS)


async def _record_sectors(
    contexts: Sequence[SectorContext],
    api: NodeApi,
    fault_board: FaultBoard,
    queue: RecorderQueue,
    records: Mapping[int, RecordBuffer],
) -> None:
    first, recorders = contexts[0], [RereadRecorder(records[item.sector.id]) for item in contexts]
    connector = aiohttp.TCPConnector(limit=0, ssl=api.tls_context)
    session = aiohttp.ClientSession(connector=connector, headers=api.headers, timeout=_TIMEOUT)
    async with session, asyncio.TaskGroup() as group:
        subscribers = _ShardSubscribers(contexts, api, fault_board, queue, group)
        random = Random(f"route {first.scenario.seed} {first.sector.id}")
        followers = [group.create_task(subscribers.follow_slow_node(session, random))]
        if first.is_remote:
            followers.append(group.create_task(subscribers.follow_route(session)))
        rereaders = {
            context: Rereader(context, session, fault_board, recorder)
            for context, recorder in zip(contexts, recorders, strict=True)
        }
        await asyncio.gather(*(_reread_samples(*item, subscribers) for item in rereaders.items()))
        for follower in followers:
            follower.cancel()
        for rereader, endpoint in itertools.product(rereaders.values(), subscribers.endpoints):
            group.create_task(rereader.reread_history(endpoint))
        subscribers.close()
        subscribers.submit_deliveries()
        for _ in contexts:
            queue.finish_producer()
    for recorder in recorders:
        recorder.flush()


def run_subscribers(
    contexts: Sequence[SectorContext],
    api: NodeApi,
    fault_board: FaultBoard,
    queue: RecorderQueue,
    records: Mapping[int, RecordBuffer],
) -> None:
    """Subscribe to every intersection of the sectors, and return after the final reread."""
    lags = [LagRecorder(item, records[item.sector.id], "subscribers") for item in contexts]

    async def record_groups() -> None:
        await asyncio.gather(
            _probe_lag(contexts[0], lags),
            *(
                _record_sectors(members, api, fault_board, queue, records)
                for members in group_contexts(contexts)
            ),
        )

    uvloop.run(record_groups())
    for lag in lags:
        lag.flush()

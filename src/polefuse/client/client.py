"""The subscriber's view of a site."""

import functools
from collections.abc import AsyncGenerator, Sequence
from contextlib import aclosing, suppress
from pathlib import Path
from typing import Self

import msgspec

from polefuse.client.connection import Connection, RequestError, ServiceUnavailableError
from polefuse.client.event_stream import BINARY_FORMAT, EVENT_FORMAT, load_packed_format
from polefuse.client.replay import Replay
from polefuse.client.shared_streams import SharedStreams
from polefuse.client.subscription import Gap, Subscription, Unavailable
from polefuse.config.topology import Topology
from polefuse.results.schema import Result, parse_result


class Client:
    """Reads results from a site. Use it as an asynchronous context manager.

    urls are the base URLs of one or more nodes; the client finds the others. token is a bearer
    token, and ca_path is the site's ca.pem, which https URLs need.

    With packed, a program that follows a third or more of a sector receives its stored outcomes: a
    third of the bytes, and no decoding on the server. It is off by default because the decoder
    needs Numba, which this call then loads or compiles. See journal/live-streams.md.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        token: str,
        ca_path: Path | str | None = None,
        *,
        packed: bool = False,
    ) -> None:
        self._binary_format = load_packed_format() if packed else BINARY_FORMAT
        self.connection = Connection([urls] if isinstance(urls, str) else urls, token, ca_path)
        self._get_shared_streams = functools.cache(
            functools.partial(SharedStreams, self.connection)
        )

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.connection.close()

    async def get_topology(self) -> Topology:
        """Return the site's nodes, sectors, intersections and poles.

        It is the newest answer of two zones, or else of two nodes, since one may be cut off.
        A limited token gets a RequestError with the newest names of its intersections.
        """
        urls = self.connection.known_urls
        try:
            first_url, body = await self.connection.fetch_first_answer(urls, "/v1/site")
        except RequestError as refusal:
            if not refusal.intersection_names:
                raise
            # The refusal lists no nodes, but a route lists three, in different zones.
            with suppress(RequestError, ServiceUnavailableError):
                await self.connection.find_route(min(refusal.intersection_names))
            other_urls = [url for url in self.connection.known_urls if url not in urls]
            first_url, body = await self.connection.fetch_first_answer(
                other_urls, "/v1/site", [refusal]
            )
        answers = {first_url: msgspec.json.decode(body, type=Topology)}
        nodes = answers[first_url].nodes
        urls = list(dict.fromkeys(urls + [node.urls[0] for node in nodes]))
        node_ids = {url: node.id for node in nodes for url in node.urls}
        zones = {url: node.zone or node.id for node in nodes for url in node.urls}

        async def fetch_answer(candidate_urls: list[str]) -> bool:
            """Add the first answer of candidate_urls to answers. Return whether there was one."""
            if candidate_urls:
                with suppress(RequestError, ServiceUnavailableError):
                    url, body = await self.connection.fetch_first_answer(candidate_urls, "/v1/site")
                    answers[url] = msgspec.json.decode(body, type=Topology)
                    return True
            return False

        # A URL that the topology does not list, such as an alias, counts for no zone.
        while len(answered_zones := {zones[url] for url in answers if url in zones}) < 2:
            other_urls = [url for url in urls if url in zones and zones[url] not in answered_zones]
            if not await fetch_answer(other_urls):
                asked_nodes = {node_ids.get(url, url) for url in [*answers, *other_urls]}
                await fetch_answer(
                    [url for url in urls if node_ids.get(url, url) not in asked_nodes]
                )
                break
        topology = max(answers.values(), key=lambda topology: topology.revision)
        # Every node that is known so far may be replaced.
        urls = self.connection.known_urls + [node.urls[0] for node in topology.nodes]
        self.connection.known_urls = list(dict.fromkeys(urls))
        return topology

    async def get_result_json(self, intersection: int, frame: int) -> bytes:
        """Return a saved result as the bytes that were delivered."""
        urls = await self.connection.find_replicas(intersection)
        return await self.connection.fetch_hedged(
            urls, f"/v1/intersections/{intersection}/results/{frame}"
        )

    async def get_result(self, intersection: int, frame: int) -> Result:
        """Return a saved result, or raise RequestError or ServiceUnavailableError."""
        return parse_result(await self.get_result_json(intersection, frame))

    async def subscribe(
        self, intersection: int, *, binary: bool = True
    ) -> AsyncGenerator[Result | Gap | Unavailable, None]:
        """Yield each new frame once, in order, from whichever replica delivers it first.

        Gap precedes a result that does not follow the previous one. Unavailable is yielded every
        350 ms while nothing arrives; the subscription resumes by itself. Subscriptions to
        intersections of one sector share their connections. Raises RequestError if the token is
        refused, or if the intersection is unknown or already removed.

        Without binary, the same results arrive as Server-Sent Events, at five times the size. Use
        that behind a proxy that buffers other media types.
        """
        stream_format = self._binary_format if binary else EVENT_FORMAT
        subscription = Subscription(
            self.connection, intersection, stream_format, self._get_shared_streams
        )
        try:
            while True:
                yield await subscription.receive_event()
        finally:
            await subscription.close()

    async def replay_json(
        self,
        intersection: int,
        first_frame: int,
        last_frame: int | None = None,
        timeout_s: float = 10.0,
    ) -> AsyncGenerator[bytes | Gap, None]:
        """Like replay_results, but yield the bytes that were delivered."""
        replay = Replay(
            self.connection, intersection, first_frame, last_frame, timeout_s, self.get_result_json
        )
        async with aclosing(replay.iterate_results()) as events:
            async for event in events:
                yield event

    async def replay_results(
        self,
        intersection: int,
        first_frame: int,
        last_frame: int | None = None,
        timeout_s: float = 10.0,
    ) -> AsyncGenerator[Result | Gap, None]:
        """Yield every frame from first_frame to last_frame, or without end.

        Frames that were lost, such as in a restore from backups, are yielded as a Gap.
        The replay moves to another replica when one fails, and raises ServiceUnavailableError
        after timeout_s without progress. It starts no earlier than the intersection's service.
        """
        async with aclosing(
            self.replay_json(intersection, first_frame, last_frame, timeout_s)
        ) as lines:
            async for data in lines:
                yield data if isinstance(data, Gap) else parse_result(data)

"""Publishing results to an MQTT broker."""

import asyncio
import logging
import secrets
import ssl
import sys
import time
from collections.abc import Collection, Iterable, Mapping, Sequence, Set
from contextlib import aclosing, suppress
from dataclasses import dataclass, field
from typing import Any, Final, Self

import aiomqtt

from polefuse.adapters.centres import CentreDirectory
from polefuse.adapters.events import follow_intersection
from polefuse.adapters.mqtt_topics import UNAVAILABLE, IntersectionTopics, Message
from polefuse.adapters.outbox import Outbox
from polefuse.adapters.sdsm import MessageFormat
from polefuse.adapters.site_clock import SiteClock, compute_age_s
from polefuse.client import Client, Gap, Result

_RECONNECT_INTERVAL_S: Final = 1.0
_HEARTBEAT_INTERVAL_S: Final = 0.5
_KEEPALIVE_S: Final = 2
_OPERATION_TIMEOUT_S: Final = 2.0
# A broker may discard a retained QoS 0 message at any time.
_STATE_QOS: Final = 1

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class BridgeSettings:
    host: str
    port: int
    topic_prefix: str
    min_score: float
    tls_context: ssl.SSLContext | None
    username: str | None
    password: str | None = field(repr=False)
    message_format: MessageFormat = MessageFormat.JER


class _BrokerClient(aiomqtt.Client):
    """Registers no writer for a socket that was closed while the registration was queued.

    aiomqtt queues only the descriptor, which may be invalid or another socket's by then.
    """

    async def __aenter__(self) -> Self:
        try:
            await super().__aenter__()
        except aiomqtt.MqttError as error:
            # MQTT 3.1.1 has no return code for these causes, so a broker closes the connection.
            if str(error) == "Operation timed out":
                raise aiomqtt.MqttError(
                    "it accepted the connection, but not the session; it must allow retained "
                    "messages and QoS 1, and if it requires TLS, pass --broker-ca"
                ) from None
            raise
        return self

    def _on_socket_register_write(self, client: Any, userdata: Any, sock: Any) -> None:
        def write_packets() -> None:
            try:
                client.loop_write()
            except Exception as error:
                if not self._disconnected.done():
                    self._disconnected.set_exception(error)

        def register_writer() -> None:
            if sock.fileno() >= 0:
                self._loop.add_writer(sock.fileno(), write_packets)

        self._loop.call_soon_threadsafe(register_writer)


async def _queue_events(
    client: Client, intersection: int, centres: CentreDirectory, outbox: Outbox
) -> None:
    async with aclosing(follow_intersection(client, intersection)) as events:
        async for event in events:
            if isinstance(event, Result) and (centre := await centres.find_centre(event)):
                outbox.add_event(intersection, (event, centre))
            elif not isinstance(event, Gap):
                outbox.add_event(intersection, None)


async def _publish_messages(broker: aiomqtt.Client, messages: Iterable[Message]) -> None:
    """Publish messages in order, after those of earlier calls: gather queues a task for each."""
    await asyncio.gather(
        *(
            broker.publish(topic, payload, _STATE_QOS if is_state else 0, retain=is_state)
            for topic, payload, is_state in messages
        )
    )


async def _publish_batches(
    broker: aiomqtt.Client,
    outbox: Outbox,
    topics: Mapping[int, IntersectionTopics],
    settings: BridgeSettings,
    clock: SiteClock,
) -> None:
    while True:
        batch, messages = await outbox.take_batch(), []
        for intersection, event in batch:
            if event:
                age_s = compute_age_s(event[0], clock.get_time_s())
                messages += topics[intersection].convert_result(*event, age_s, time.monotonic())
            else:
                messages += topics[intersection].mark_unavailable()
        start_s = time.monotonic()
        await _publish_messages(broker, messages)
        # The answer to this request proves that the broker has read the batch. QoS 1 would prove it
        # too, but makes a broker keep old results for absent subscribers.
        await broker.unsubscribe(f"{settings.topic_prefix}/bridge")
        outbox.observe_batch(len(batch), time.monotonic() - start_s)


async def _publish_heartbeats(
    broker: aiomqtt.Client,
    topic: str,
    outbox: Outbox,
    intersections: Collection[IntersectionTopics],
) -> None:
    """Repeat the bridge's state on topic, and raise MqttError when the connection has ended.

    A previous process's will can overwrite the retained state, and a broker's crash loses the will.
    `online` vouches for every status, so those that have expired, as in a pause, change first.
    """
    while True:
        messages = [Message(topic, "congested")]
        if not outbox.is_congested:
            now_s = time.monotonic()
            messages = [message for item in intersections for message in item.expire_status(now_s)]
            messages.append(Message(topic, "online"))
        await _publish_messages(broker, messages)
        await asyncio.sleep(_HEARTBEAT_INTERVAL_S)


async def _reset_statuses(broker: aiomqtt.Client, prefix: str, own_topics: Set[str]) -> None:
    """Reset the retained statuses under prefix, also of intersections that are no longer served."""
    await broker.subscribe(f"{prefix}/+/status")
    # The broker sends its retained messages before it answers this.
    await broker.unsubscribe(f"{prefix}/+/status")
    topics = set(own_topics)
    while len(broker.messages):
        topic = (await anext(broker.messages)).topic.value
        if topic.removeprefix(f"{prefix}/").removesuffix("/status").isdecimal():
            topics.add(topic)
    await _publish_messages(broker, (Message(topic, UNAVAILABLE) for topic in topics))


async def _run_session(
    client: Client,
    intersections: Sequence[int],
    settings: BridgeSettings,
    client_id: str,
    clock: SiteClock,
) -> None:
    will = aiomqtt.Will(f"{settings.topic_prefix}/bridge", "offline", _STATE_QOS, retain=True)
    async with _BrokerClient(
        settings.host,
        settings.port,
        identifier=client_id,
        username=settings.username,
        password=settings.password,
        tls_context=settings.tls_context,
        will=will,
        keepalive=_KEEPALIVE_S,
        timeout=_OPERATION_TIMEOUT_S,
        # Under a limit, the statuses of many intersections would take more round trips than that.
        max_inflight_messages=0,
    ) as broker:
        broker.pending_calls_threshold = sys.maxsize  # Outbox limits them.
        prefixes = {key: f"{settings.topic_prefix}/{key}" for key in intersections}
        status_topics = {f"{prefix}/status" for prefix in prefixes.values()}
        await _reset_statuses(broker, settings.topic_prefix, status_topics)
        topics = {
            key: IntersectionTopics(prefix, settings.min_score, settings.message_format)
            for key, prefix in prefixes.items()
        }
        outbox, centres = Outbox(), CentreDirectory(client)
        coroutines = [_queue_events(client, key, centres, outbox) for key in intersections]
        coroutines.append(_publish_batches(broker, outbox, topics, settings, clock))
        coroutines.append(clock.follow_site(client))
        coroutines.append(_publish_heartbeats(broker, will.topic, outbox, topics.values()))
        tasks = list(map(asyncio.create_task, coroutines))
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()
            centres.close()
            # A broker discards the will when the client disconnects cleanly.
            with suppress(aiomqtt.MqttError):
                await _publish_messages(broker, [Message(will.topic, "offline")])
                # The next bridge may lack the permission to read them.
                await _publish_messages(
                    broker, (Message(key, UNAVAILABLE) for key in status_topics)
                )


async def publish_results(
    client: Client, intersections: Sequence[int], settings: BridgeSettings
) -> None:
    """Publish until cancelled. Results that arrive while the broker is down are not queued."""
    # A repeated client ID makes the broker close a half-open previous connection at once. Its will
    # would otherwise overwrite the new session's "online" when its keep-alive expires.
    client_id, clock = f"polefuse{secrets.token_hex(7)}", SiteClock(intersections)
    while True:
        try:
            await _run_session(client, intersections, settings, client_id, clock)
        except aiomqtt.MqttError as error:
            _logger.warning("broker %s:%d: %s; reconnecting", settings.host, settings.port, error)
            await asyncio.sleep(_RECONNECT_INTERVAL_S)

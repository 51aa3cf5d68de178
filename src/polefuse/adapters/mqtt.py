"""Publishing results to an MQTT broker."""

import asyncio
import logging
import secrets
import ssl
import sys
import time
from collections.abc import Sequence, Set
from contextlib import aclosing, suppress
from dataclasses import dataclass, field
from typing import Any, Final

import aiomqtt
import msgspec

from polefuse.adapters.centres import CentreDirectory
from polefuse.adapters.events import follow_intersection
from polefuse.adapters.outbox import Outbox
from polefuse.adapters.sdsm import MAX_OBJECT_COUNT, MessageFormat, SdsmEncoder
from polefuse.adapters.site_clock import SiteClock, compute_age_s
from polefuse.client import Client, Gap, Result

_RECONNECT_INTERVAL_S: Final = 1.0
_HEARTBEAT_INTERVAL_S: Final = 0.5
_KEEPALIVE_S: Final = 2
_OPERATION_TIMEOUT_S: Final = 2.0
_MAX_RESULT_AGE_S: Final = 1.0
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


async def _publish_state(broker: aiomqtt.Client, topic: str, state: str) -> None:
    await broker.publish(topic, state, _STATE_QOS, retain=True)


async def _queue_events(
    client: Client, intersection: int, centres: CentreDirectory, outbox: Outbox
) -> None:
    async with aclosing(follow_intersection(client, intersection)) as events:
        async for event in events:
            if isinstance(event, Result) and (centre := await centres.find_centre(event)):
                outbox.add_event(intersection, (event, centre))
            elif not isinstance(event, Gap):
                outbox.add_event(intersection, None)


def _select_status(result: Result, min_score: float) -> str:
    object_count = sum(item.score >= min_score for item in result.objects)
    is_incomplete = result.is_incomplete or object_count > MAX_OBJECT_COUNT
    return "incomplete" if result.status == "result" and is_incomplete else result.status


async def _publish_batches(
    broker: aiomqtt.Client,
    outbox: Outbox,
    intersections: Sequence[int],
    settings: BridgeSettings,
    clock: SiteClock,
) -> None:
    encoders = {
        key: SdsmEncoder(settings.min_score, settings.message_format) for key in intersections
    }
    statuses = dict.fromkeys(encoders, "unavailable")
    while True:
        batch, publications = await outbox.take_batch(), []
        for intersection, event in batch:
            topic, status, messages = f"{settings.topic_prefix}/{intersection}", "unavailable", []
            if event and compute_age_s(event[0], clock.get_time_s()) < _MAX_RESULT_AGE_S:
                status = _select_status(event[0], settings.min_score)
                if message := encoders[intersection].build_message(*event):
                    messages.append(broker.publish(f"{topic}/sdsm", msgspec.json.encode(message)))
            if status != statuses[intersection]:
                # `result` never precedes its own objects, nor outlasts the complete ones.
                index = len(messages) if status == "result" else 0
                messages.insert(index, _publish_state(broker, f"{topic}/status", status))
                statuses[intersection] = status
            publications += messages
        start_s = time.monotonic()
        await asyncio.gather(*publications)
        # The answer to this request proves that the broker has read the batch. QoS 1 would prove it
        # too, but makes a broker keep old results for absent subscribers.
        await broker.unsubscribe(f"{settings.topic_prefix}/bridge")
        outbox.observe_batch(len(batch), time.monotonic() - start_s)


async def _publish_heartbeats(broker: aiomqtt.Client, topic: str, outbox: Outbox) -> None:
    """Repeat the bridge's state on topic, and raise MqttError when the connection has ended.

    A previous process's will can overwrite the retained state, and a broker's crash loses the will.
    """
    while True:
        await _publish_state(broker, topic, "congested" if outbox.is_congested else "online")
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
    await asyncio.gather(*(_publish_state(broker, topic, "unavailable") for topic in topics))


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
        topics = {f"{settings.topic_prefix}/{key}/status" for key in intersections}
        await _reset_statuses(broker, settings.topic_prefix, topics)
        outbox, centres = Outbox(), CentreDirectory(client)
        coroutines = [_queue_events(client, key, centres, outbox) for key in intersections]
        coroutines.append(_publish_batches(broker, outbox, intersections, settings, clock))
        coroutines.append(clock.follow_site(client, intersections))
        coroutines.append(_publish_heartbeats(broker, will.topic, outbox))
        tasks = list(map(asyncio.create_task, coroutines))
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()
            centres.close()
            # A broker discards the will when the client disconnects cleanly.
            with suppress(aiomqtt.MqttError):
                await _publish_state(broker, will.topic, "offline")
                # The next bridge may lack the permission to read them.
                await asyncio.gather(
                    *(_publish_state(broker, key, "unavailable") for key in topics)
                )


async def publish_results(
    client: Client, intersections: Sequence[int], settings: BridgeSettings
) -> None:
    """Publish until cancelled. Results that arrive while the broker is down are not queued."""
    # A repeated client ID makes the broker close a half-open previous connection at once. Its will
    # would otherwise overwrite the new session's "online" when its keep-alive expires.
    client_id, clock = f"polefuse{secrets.token_hex(7)}", SiteClock()
    while True:
        try:
            await _run_session(client, intersections, settings, client_id, clock)
        except aiomqtt.MqttError as error:
            _logger.warning("broker %s:%d: %s; reconnecting", settings.host, settings.port, error)
            await asyncio.sleep(_RECONNECT_INTERVAL_S)

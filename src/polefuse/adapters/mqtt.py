"""Publishing results to an MQTT broker."""

import asyncio
import logging
import secrets
import ssl
import sys
import time
from collections.abc import Sequence
from contextlib import aclosing, suppress
from dataclasses import dataclass, field
from typing import Final

import aiomqtt
import msgspec

from polefuse.adapters.events import follow_intersection
from polefuse.adapters.outbox import Outbox
from polefuse.adapters.sdsm import MessageFormat, SdsmEncoder
from polefuse.client import Client, Gap, Result
from polefuse.config.site import Intersection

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


async def _publish_state(broker: aiomqtt.Client, topic: str, state: str) -> None:
    await broker.publish(topic, state, _STATE_QOS, retain=True)


async def _queue_events(client: Client, intersection: int, outbox: Outbox) -> None:
    async with aclosing(follow_intersection(client, intersection)) as events:
        async for event in events:
            if not isinstance(event, Gap):
                outbox.add_event(intersection, event)


async def _publish_batches(
    broker: aiomqtt.Client,
    outbox: Outbox,
    intersections: Sequence[Intersection],
    settings: BridgeSettings,
) -> None:
    encoders = {
        item.id: SdsmEncoder(item, settings.min_score, settings.message_format)
        for item in intersections
    }
    statuses = dict.fromkeys(encoders, "unavailable")
    while True:
        batch, publications = await outbox.take_batch(), []
        for intersection, event in batch:
            topic, status = f"{settings.topic_prefix}/{intersection}", "unavailable"
            if (
                isinstance(event, Result)
                and time.time() - event.capture_time_ms / 1000 < _MAX_RESULT_AGE_S
            ):
                status = event.status
                if message := encoders[intersection].build_message(event):
                    payload = msgspec.json.encode(message)
                    publications.append(broker.publish(f"{topic}/sdsm", payload))
            if status != statuses[intersection]:
                publications.append(_publish_state(broker, f"{topic}/status", status))
                statuses[intersection] = status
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


async def _run_session(
    client: Client, intersections: Sequence[Intersection], settings: BridgeSettings, client_id: str
) -> None:
    will = aiomqtt.Will(f"{settings.topic_prefix}/bridge", "offline", _STATE_QOS, retain=True)
    async with aiomqtt.Client(
        settings.host,
        settings.port,
        identifier=client_id,
        username=settings.username,
        password=settings.password,
        tls_context=settings.tls_context,
        will=will,
        keepalive=_KEEPALIVE_S,
        timeout=_OPERATION_TIMEOUT_S,
    ) as broker:
        broker.pending_calls_threshold = sys.maxsize  # Outbox limits them.
        # The statuses retained from the previous session are stale.
        topics = (f"{settings.topic_prefix}/{item.id}/status" for item in intersections)
        await asyncio.gather(*(_publish_state(broker, topic, "unavailable") for topic in topics))
        outbox = Outbox()
        coroutines = [_queue_events(client, item.id, outbox) for item in intersections]
        coroutines.append(_publish_batches(broker, outbox, intersections, settings))
        coroutines.append(_publish_heartbeats(broker, will.topic, outbox))
        tasks = list(map(asyncio.create_task, coroutines))
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()
            # A broker discards the will when the client disconnects cleanly.
            with suppress(aiomqtt.MqttError):
                await _publish_state(broker, will.topic, "offline")


async def publish_results(
    client: Client, intersections: Sequence[Intersection], settings: BridgeSettings
) -> None:
    """Publish until cancelled. Results that arrive while the broker is down are not queued."""
    # A repeated client ID makes the broker close a half-open previous connection at once. Its will
    # would otherwise overwrite the new session's "online" when its keep-alive expires.
    client_id = f"polefuse{secrets.token_hex(7)}"
    while True:
        try:
            await _run_session(client, intersections, settings, client_id)
        except aiomqtt.MqttError as error:
            _logger.warning("broker %s:%d: %s; reconnecting", settings.host, settings.port, error)
            await asyncio.sleep(_RECONNECT_INTERVAL_S)

"""Publishing results to an MQTT broker."""

import asyncio
import logging
import secrets
import ssl
import time
from collections.abc import Sequence
from contextlib import aclosing, suppress
from dataclasses import dataclass, field
from http import HTTPStatus
from typing import Final

import aiomqtt
import msgspec

from polefuse.adapters.sdsm import SdsmEncoder
from polefuse.client import Client, Gap, RequestError, Result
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


async def _publish_state(broker: aiomqtt.Client, topic: str, state: str) -> None:
    await broker.publish(topic, state, _STATE_QOS, retain=True)


async def _publish_intersection(
    client: Client, broker: aiomqtt.Client, intersection: Intersection, settings: BridgeSettings
) -> None:
    encoder, previous_status = SdsmEncoder(intersection, settings.min_score), "unavailable"
    topic = f"{settings.topic_prefix}/{intersection.id}"
    async with aclosing(client.subscribe(intersection.id)) as events:
        async for event in events:
            if isinstance(event, Gap):
                continue
            status = "unavailable"
            if (
                isinstance(event, Result)
                and time.time() - event.capture_time_ms / 1000 < _MAX_RESULT_AGE_S
            ):
                status = event.status
                if message := encoder.build_message(event):
                    await broker.publish(f"{topic}/sdsm", msgspec.json.encode(message))
            if status != previous_status:
                await _publish_state(broker, f"{topic}/status", status)
                previous_status = status


async def _publish_until_removed(
    client: Client, broker: aiomqtt.Client, intersection: Intersection, settings: BridgeSettings
) -> None:
    try:
        await _publish_intersection(client, broker, intersection, settings)
    except RequestError as error:
        if error.http_status != HTTPStatus.GONE:
            raise
        _logger.warning("%s", error)


async def _publish_heartbeats(broker: aiomqtt.Client, topic: str) -> None:
    """Repeat "online" on topic, and raise MqttError when the connection has ended.

    A previous process's will can overwrite the retained state, and a broker's crash loses the will.
    """
    while True:
        await _publish_state(broker, topic, "online")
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
        broker.pending_calls_threshold = len(intersections) + 1
        # The statuses retained from the previous session are stale.
        topics = (f"{settings.topic_prefix}/{item.id}/status" for item in intersections)
        await asyncio.gather(*(_publish_state(broker, topic, "unavailable") for topic in topics))
        tasks = [
            asyncio.create_task(_publish_until_removed(client, broker, intersection, settings))
            for intersection in intersections
        ]
        tasks.append(asyncio.create_task(_publish_heartbeats(broker, will.topic)))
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

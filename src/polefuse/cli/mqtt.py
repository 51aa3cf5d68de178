"""polefuse mqtt"""

import os
from pathlib import Path
from typing import Annotated

import typer

from polefuse.adapters.events import verify_intersections
from polefuse.adapters.sdsm import MessageFormat
from polefuse.cli.client_options import (
    PackedOption,
    SiteOption,
    TokenFileOption,
    UrlsOption,
    resolve_intersections,
    run_with_client,
)
from polefuse.cli.extras import require_extra
from polefuse.client import Client
from polefuse.config.files import load_client_tls
from polefuse.config.site import MAX_PORT, is_loopback_host
from polefuse.config.site_validation import validate_host
from polefuse.errors import InputError

_MAX_INTERSECTION_COUNT = 100


def run_command(
    intersections: Annotated[
        list[str], typer.Argument(metavar="INTERSECTION...", help="IDs or names of intersections.")
    ],
    host: Annotated[str, typer.Option("--broker", help="Host of the broker.")],
    port: Annotated[
        int | None, typer.Option(min=1, max=MAX_PORT, show_default="1883, or 8883 with TLS")
    ] = None,
    broker_ca: Annotated[
        Path | None, typer.Option(help="Use TLS, and trust these certificates.")
    ] = None,
    username: Annotated[
        str | None, typer.Option(help="The password is $POLEFUSE_MQTT_PASSWORD.")
    ] = None,
    topic_prefix: Annotated[str, typer.Option(help="Give each bridge its own.")] = "polefuse",
    min_score: Annotated[float, typer.Option(min=0, max=1, help="Omit objects below it.")] = 0.3,
    message_format: Annotated[
        MessageFormat, typer.Option("--format", help="SAE J2735 JER, or the JSON of USDOT's ODE.")
    ] = MessageFormat.JER,
    packed: PackedOption = False,
    site_directory: SiteOption = Path(),
    urls: UrlsOption = None,
    token_file: TokenFileOption = None,
) -> None:
    """Publish results to PREFIX/INTERSECTION/sdsm as SAE J3224 SDSM JSON."""
    with require_extra("mqtt"):
        from polefuse.adapters.mqtt import BridgeSettings, publish_results

    if len(intersections) > _MAX_INTERSECTION_COUNT:
        raise InputError(
            f"a bridge serves at most {_MAX_INTERSECTION_COUNT} intersections; run several"
        )
    if set(topic_prefix) & set("+#") or topic_prefix.startswith("$"):
        raise InputError(
            f"--topic-prefix {topic_prefix!r} must not contain + or #, or start with $"
        )
    if "/" in host or host.count(":") == 1 or host.startswith("["):
        raise InputError(f"--broker {host!r} must be only a host; give the port with --port")
    validate_host(host, "--broker")
    tls_context = load_client_tls(broker_ca) if broker_ca else None
    password = os.environ.get("POLEFUSE_MQTT_PASSWORD")
    if password and username is None:
        raise InputError("$POLEFUSE_MQTT_PASSWORD is set, but MQTT 3.1.1 also needs --username")
    if password and not tls_context and not is_loopback_host(host):
        raise InputError(f"the password would reach {host} unencrypted; pass --broker-ca")
    settings = BridgeSettings(
        host,
        port or (8883 if tls_context else 1883),
        topic_prefix,
        min_score,
        tls_context,
        username,
        password,
        message_format,
    )

    async def run_bridge(client: Client) -> None:
        intersection_ids = await resolve_intersections(client, intersections)
        await verify_intersections(client, intersection_ids)
        await publish_results(client, sorted(set(intersection_ids)), settings)

    run_with_client(site_directory, urls, token_file, run_bridge, packed)

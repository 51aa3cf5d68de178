"""polefuse studies"""

import asyncio
import contextlib
import logging
import os
import signal
import ssl
from pathlib import Path
from typing import Annotated, Final

import typer

from polefuse.archive.layout import read_manifest
from polefuse.archive.store import Store
from polefuse.cli.client_options import UrlsOption
from polefuse.cli.server_addresses import parse_address
from polefuse.cli.study_options import ArchiveArgument
from polefuse.client import Client
from polefuse.config.site import format_url, is_loopback_host
from polefuse.config.site_directory import SiteDirectory
from polefuse.errors import InputError
from polefuse.http_server import serve_http
from polefuse.logs import configure_logging
from polefuse.server.dashboard.studies import StudyEndpoints

_DEFAULT_PORT: Final = 7392
_NICENESS: Final = 10
_SHUTDOWN_TIMEOUT_S: Final = 1.0


def _load_node_urls(directory: SiteDirectory) -> list[str]:
    return [node.get_api_url() for node in directory.load_header().nodes]


def _load_tls(certificate_path: Path, key_path: Path | None) -> ssl.SSLContext:
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        context.load_cert_chain(certificate_path, key_path)
    except OSError as error:
        raise InputError(
            f"--certificate {certificate_path} with --key {key_path}: {error}"
        ) from None
    return context


def run_command(
    location: ArchiveArgument,
    listen: Annotated[str, typer.Option(metavar="HOST[:PORT]")] = f"127.0.0.1:{_DEFAULT_PORT}",
    certificate_path: Annotated[
        Path | None, typer.Option("--certificate", help="PEM file. Serve HTTPS.")
    ] = None,
    key_path: Annotated[
        Path | None, typer.Option("--key", help="PEM file, unless --certificate has the key.")
    ] = None,
    site_directory: Annotated[
        Path,
        typer.Option("--site", envvar="POLEFUSE_SITE", help="Directory with site.toml and ca.pem."),
    ] = Path(),
    urls: UrlsOption = None,
) -> None:
    """Serve the dashboard's page of counts and conflicts. The site verifies its users' tokens."""
    host, port = parse_address(listen, "--listen", _DEFAULT_PORT)
    if not certificate_path and not is_loopback_host(host):
        raise InputError(f"tokens would reach {host} unencrypted; pass --certificate")
    tls = _load_tls(certificate_path, key_path) if certificate_path else None
    read_manifest(store := Store(location))
    directory = SiteDirectory(site_directory)
    node_urls = urls or _load_node_urls(directory)
    ca_path = directory.ca_path if directory.ca_path.exists() else None

    def open_client(token: str) -> Client:
        nonlocal node_urls
        with contextlib.suppress(InputError):  # site.toml may be half edited.
            node_urls = urls or _load_node_urls(directory)
        return Client(node_urls, token, ca_path)

    endpoints = StudyEndpoints(store, open_client)
    configure_logging(logging.StreamHandler())
    os.nice(_NICENESS)  # The host may also run a node.
    url = format_url("https" if tls else "http", host, port)

    async def serve_until_signal() -> None:
        stop = asyncio.Event()
        for number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(number, stop.set)
        async with serve_http(endpoints.build_application(), host, port, tls, _SHUTDOWN_TIMEOUT_S):
            print(f"Studies: {url}/", flush=True)
            await stop.wait()

    try:
        asyncio.run(serve_until_signal())
    except OSError as error:
        raise InputError(f"--listen {listen}: {error.strerror}") from None

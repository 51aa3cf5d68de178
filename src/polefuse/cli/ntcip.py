"""polefuse ntcip"""

from pathlib import Path
from typing import Annotated

import typer

from polefuse.cli.client_options import SiteOption, TokenFileOption, UrlsOption, run_with_client
from polefuse.cli.extras import require_extra
from polefuse.cli.server_addresses import parse_address
from polefuse.config.files import parse_token, read_file
from polefuse.config.site import format_url

_DEFAULT_PORT = 7390


def run_command(
    controller_paths: Annotated[
        list[Path],
        typer.Argument(metavar="PATH...", help="Controller files, or directories of *.toml files."),
    ],
    listen: Annotated[
        str | None,
        typer.Option(metavar="HOST[:PORT]", help="Serve /metrics, and answer a standby."),
    ] = None,
    standby_of: Annotated[
        str | None,
        typer.Option(metavar="HOST[:PORT]", help="Write only while that process does not."),
    ] = None,
    listen_token_file: Annotated[
        Path | None,
        typer.Option(help="File with the bearer token of /metrics, the same on a standby."),
    ] = None,
    site_directory: SiteOption = Path(),
    urls: UrlsOption = None,
    token_file: TokenFileOption = None,
) -> None:
    """Actuate controllers' detectors over NTCIP 1202. Without results, all of them call."""
    with require_extra("ntcip"):
        from polefuse.adapters.detectors import load_controllers
        from polefuse.adapters.fleet import drive_controllers

    controllers = load_controllers(controller_paths)
    listen_address = parse_address(listen, "--listen", _DEFAULT_PORT) if listen else None
    listen_token = read_file(listen_token_file, parse_token) if listen_token_file else None
    primary_url = None
    if standby_of:
        primary_url = format_url("http", *parse_address(standby_of, "--standby-of", _DEFAULT_PORT))
    run_with_client(
        site_directory,
        urls,
        token_file,
        lambda client: drive_controllers(
            client, controllers, listen_address, primary_url, listen_token
        ),
    )

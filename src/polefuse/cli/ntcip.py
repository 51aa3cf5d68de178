"""polefuse ntcip"""

from pathlib import Path
from typing import Annotated

import typer

from polefuse.cli.client_options import SiteOption, TokenFileOption, UrlsOption, run_with_client
from polefuse.cli.extras import require_extra


def run_command(
    controller_file: Annotated[
        Path, typer.Argument(help="TOML file with the controller and its zones.")
    ],
    site_directory: SiteOption = Path(),
    urls: UrlsOption = None,
    token_file: TokenFileOption = None,
) -> None:
    """Actuate a controller's detectors over NTCIP 1202. Without results, all of them call."""
    with require_extra("ntcip"):
        from polefuse.adapters.detectors import load_controller_settings
        from polefuse.adapters.ntcip import actuate_detectors

    settings = load_controller_settings(controller_file)
    run_with_client(
        site_directory,
        urls,
        token_file,
        lambda client: actuate_detectors(client.subscribe(settings.intersection), settings),
    )

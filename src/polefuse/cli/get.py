"""polefuse get"""

from pathlib import Path
from typing import Annotated

import typer

from polefuse.cli.client_options import (
    FRAME_HELP,
    IntersectionArgument,
    SiteOption,
    TokenFileOption,
    UrlsOption,
    parse_frame,
    run_with_client,
)


def run_command(
    intersection: IntersectionArgument,
    frame: Annotated[str, typer.Argument(help=FRAME_HELP)],
    site_directory: SiteOption = Path(),
    urls: UrlsOption = None,
    token_file: TokenFileOption = None,
) -> None:
    """Print one saved result as the JSON that was delivered."""
    frame_number = parse_frame(frame)
    line = run_with_client(
        site_directory,
        urls,
        token_file,
        lambda client: client.get_result_json(intersection, frame_number),
    )
    print(line.decode())

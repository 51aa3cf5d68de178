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
    resolve_intersection,
    run_with_client,
)
from polefuse.client import Client


def run_command(
    intersection: IntersectionArgument,
    frame: Annotated[str, typer.Argument(help=FRAME_HELP)],
    site_directory: SiteOption = Path(),
    urls: UrlsOption = None,
    token_file: TokenFileOption = None,
) -> None:
    """Print one saved result as the JSON that was delivered."""
    frame_number = parse_frame(frame)

    async def fetch_result(client: Client) -> bytes:
        intersection_id = await resolve_intersection(client, intersection)
        return await client.get_result_json(intersection_id, frame_number)

    print(run_with_client(site_directory, urls, token_file, fetch_result).decode())

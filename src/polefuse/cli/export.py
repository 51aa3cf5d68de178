"""polefuse export"""

import tempfile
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
from polefuse.client.export import WRITERS_BY_SUFFIX
from polefuse.errors import InputError


def run_command(
    intersection: IntersectionArgument,
    output_path: Annotated[
        Path, typer.Argument(metavar="OUTPUT", help="New .parquet or .jsonl file.")
    ],
    start: Annotated[str, typer.Option("--from", help=FRAME_HELP)],
    end: Annotated[str, typer.Option("--to", help="Last frame or time, inclusive.")],
    site_directory: SiteOption = Path(),
    urls: UrlsOption = None,
    token_file: TokenFileOption = None,
) -> None:
    """Write an intersection's saved results to a file, which appears only when it is complete."""
    first_frame, last_frame = parse_frame(start), parse_frame(end)
    if last_frame < first_frame:
        raise InputError(f"--to {end} is before --from {start}")
    if (write_file := WRITERS_BY_SUFFIX.get(output_path.suffix.lower())) is None:
        raise InputError(f"{output_path} must end in {' or '.join(WRITERS_BY_SUFFIX)}")
    if output_path.exists():
        raise InputError(f"{output_path} already exists")

    async def export_results(client: Client, path: Path) -> int:
        intersection_id = await resolve_intersection(client, intersection)
        # A range that the service holds only in part is refused before any of it is read.
        for frame in (first_frame, last_frame):
            await client.get_result_json(intersection_id, frame)
        return await write_file(client.replay_json(intersection_id, first_frame, last_frame), path)

    try:
        with tempfile.TemporaryDirectory(dir=output_path.parent) as directory:
            path = Path(directory, output_path.name)
            row_count = run_with_client(
                site_directory, urls, token_file, lambda client: export_results(client, path)
            )
            path.rename(output_path)
    except OSError as error:
        raise InputError(f"cannot write {output_path}: {error.strerror}") from None
    print(f"wrote {row_count:,} results to {output_path}")

"""What `polefuse site` and `polefuse keys` share."""

import contextlib
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Annotated

import typer

from polefuse.admin.cluster_client import ClusterError
from polefuse.admin.connection import SiteConnection
from polefuse.admin.directory_checks import require_no_local_edits
from polefuse.admin.site_changes import change_site
from polefuse.config.site import Site
from polefuse.config.site_directory import SiteDirectory
from polefuse.errors import InputError

SiteOption = Annotated[
    Path, typer.Option("--site", envvar="POLEFUSE_SITE", help="Directory from `polefuse init`.")
]


def report_progress(message: str) -> None:
    """Print message to standard error."""
    typer.echo(message, err=True)


def require_confirmation(consequence: str, is_confirmed: bool) -> None:
    """Print consequence, and end the command unless --yes or the user's answer confirms it."""
    if is_confirmed:
        report_progress(consequence)
    elif not (sys.stdin.isatty() and typer.confirm(f"{consequence}. Continue?", err=True)):
        raise InputError(f"{consequence}; nothing was changed, and --yes confirms it")


@contextlib.contextmanager
def exit_on_cluster_error() -> Iterator[None]:
    """Let a ClusterError end the command with one line and status 1."""
    try:
        yield
    except ClusterError as error:
        report_progress(f"error: {error}")
        raise typer.Exit(1) from None


@contextlib.contextmanager
def connect_site(
    site_directory: Path, *, replaces_abandoned: bool = False
) -> Iterator[SiteConnection]:
    """Connect to the running site, within exit_on_cluster_error."""
    try:
        with exit_on_cluster_error():
            yield SiteConnection(
                SiteDirectory(site_directory),
                report_progress,
                replaces_abandoned=replaces_abandoned,
            )
    except OSError as error:
        raise InputError(
            f"cannot write to {site_directory}: {error.strerror}; the running site has the change, "
            "so run `polefuse site pull` when the directory is writable"
        ) from None


@contextlib.contextmanager
def edit_running_site(site_directory: Path) -> Iterator[SiteConnection]:
    """Connect for a change that rewrites the site file, and print the revision that it reaches."""
    with connect_site(site_directory) as connection:
        require_no_local_edits(connection)
        yield connection
        report_progress(f"The site is at revision {connection.site.revision}.")


def apply_edit(site_directory: Path, edit: Callable[[Site], Site]) -> None:
    """Move the running site to edit(site)."""
    with edit_running_site(site_directory) as connection:
        change_site(connection, edit(connection.site))

"""polefuse site restore."""

from pathlib import Path
from typing import Annotated

import typer

from polefuse.admin.restore import SiteRestore
from polefuse.cli.admin_options import (
    SiteOption,
    exit_on_cluster_error,
    report_progress,
    require_confirmation,
)
from polefuse.config.site_directory import SiteDirectory
from polefuse.errors import InputError

_CHOICE_MESSAGE = (
    "a restore cannot know of later revocations, so nothing was changed. If no token, key, "
    "authority or node was revoked, retired or removed after that time, pass --keep-credentials. "
    "Otherwise pass --new-credentials, after which every pole and subscriber needs new files"
)


def restore_site(
    new_credentials: Annotated[
        bool,
        typer.Option("--new-credentials", help="Replace all tokens, pole keys and certificates."),
    ] = False,
    keep_credentials: Annotated[
        bool,
        typer.Option("--keep-credentials", help="State that the listed credentials are current."),
    ] = False,
    absent_names: Annotated[
        list[str] | None,
        typer.Option("--without", metavar="NODE", help="Leave out a member that stays down."),
    ] = None,
    without_data: Annotated[
        bool, typer.Option("--without-data", help="Start sectors of which no node has a copy anew.")
    ] = False,
    yes: Annotated[bool, typer.Option("--yes", help="Confirm the loss.")] = False,
    site: SiteOption = Path(),
) -> None:
    """Start a new generation of the site from the data that the running nodes hold.

    Without --new-credentials or --keep-credentials, it only lists the credentials.
    """
    if new_credentials and keep_credentials:
        raise InputError("pass either --new-credentials or --keep-credentials")
    directory = SiteDirectory(site)
    with exit_on_cluster_error():
        restore = SiteRestore(directory, report_progress, without_data, absent_names or ())
        for line in (*restore.describe_recovered_settings(), *restore.describe_credentials()):
            report_progress(line)
        if not (new_credentials or keep_credentials):
            raise InputError(_CHOICE_MESSAGE)
        consequence = "Results that no running node holds are declared lost"
        if down_names := ", ".join(node.name for node in restore.list_absent_nodes()):
            consequence += f", the data directories of {down_names} are refused from now on"
        verb = "stop working" if new_credentials else "stay valid"
        require_confirmation(f"{consequence}, and these credentials {verb}", yes)
        restore.restore_site(new_credentials)
    report_progress(
        f"The site is restored, at revision {restore.connection.site.revision}. Copy site.toml, "
        "access.json and ca.pem to every server, and start new backups. To add an intersection "
        "again that the restore lacks, give its ID in the column former_intersection_id, and for a "
        "single pole in former_pole_id. Otherwise they get new IDs, and need new key files."
    )
    if new_credentials:
        report_progress(
            f"Install the files from {site / 'poles'} on the poles. Give subscribers ca.pem and "
            "either subscriber.token or a token from `polefuse keys add-token`. Back up admin/."
        )
    if down_names:
        remedy = "Start each with an empty data directory and those files"
        if new_credentials:
            remedy = f"Run `polefuse keys renew-certificates` unless one was stolen. {remedy}"
        report_progress(f"These nodes took no part: {down_names}. {remedy}, or remove it.")

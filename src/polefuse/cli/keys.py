"""polefuse keys."""

from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from polefuse.admin import rotation
from polefuse.admin.access_changes import change_access
from polefuse.admin.directory_checks import resolve_intersection_id, resolve_pole_id
from polefuse.cli.admin_options import SiteOption, connect_site, report_progress
from polefuse.config.access import create_token, describe_token, hash_token
from polefuse.config.site import MAX_NAME_LENGTH, Node
from polefuse.errors import InputError

command = typer.Typer(no_args_is_help=True)

_MAX_VALID_DAYS = 36500

PoleArgument = Annotated[str, typer.Argument(help="Name or ID of a pole.")]
TokenArgument = Annotated[str, typer.Argument(help="Name of a token, such as that of its holder.")]


@command.command("list")
def list_credentials(site: SiteOption = Path()) -> None:
    """List the API tokens, and the poles whose key was revoked or replaced."""
    with connect_site(site) as connection:
        access = connection.enforced_access
    for token in access.tokens:
        typer.echo(describe_token(token))
    if len(access.root_key_ids) > 1 or access.previous_key_generations:
        typer.echo("previous pole keys: valid until `polefuse keys retire-pole-keys`")
    if len(access.authorities) > 1:
        typer.echo("previous authority: in use until `polefuse keys retire-authority`")
    for pole in sorted(access.revoked_poles | access.key_generations.keys()):
        typer.echo(f"pole {pole}: {'revoked' if pole in access.revoked_poles else 'key replaced'}")


@command.command()
def add_pole(pole: PoleArgument, site: SiteOption = Path()) -> None:
    """Issue a new key for a pole, and print the path of its key file. Its old key stops working."""
    with connect_site(site) as connection:
        access, pole_id = connection.access, connection.site.get_pole(pole).id
        connection.directory.load_pole_keys(
            [pole_id], access, connection.site
        )  # fails before the old key stops working
        change_access(connection, connection.revocations.reissue_pole_keys(access, [pole_id]))
        typer.echo(connection.directory.get_pole_path(pole_id))


@command.command()
def revoke_pole(pole: PoleArgument, site: SiteOption = Path()) -> None:
    """Make all nodes drop a pole's datagrams, until add-pole issues a new key."""
    with connect_site(site) as connection:
        access, pole_id = connection.access, resolve_pole_id(connection, pole)
        change_access(connection, replace(access, revoked_poles=access.revoked_poles | {pole_id}))
        report_progress(f"Revoked the key of pole {pole_id}.")


@command.command()
def add_token(
    name: TokenArgument,
    admin: Annotated[bool, typer.Option("--admin", help="Allow it to change the site.")] = False,
    intersections: Annotated[
        list[str] | None,
        typer.Option("--intersection", help="Let it read only this name or ID. May be repeated."),
    ] = None,
    valid_days: Annotated[
        float | None,
        typer.Option(help="Let it expire after this many days.", show_default="it never expires"),
    ] = None,
    site: SiteOption = Path(),
) -> None:
    """Create an API token and print it. Only its hash is stored, so it cannot be shown again."""
    if not 0 < len(name) <= MAX_NAME_LENGTH:
        raise InputError(f"a token name has 1 to {MAX_NAME_LENGTH} characters, got {len(name)}")
    if admin and intersections:
        raise InputError("--intersection limits only a subscriber token, so omit --admin")
    if valid_days is not None and not 0 < valid_days <= _MAX_VALID_DAYS:
        raise InputError(f"--valid-days must be above 0 and at most {_MAX_VALID_DAYS}")
    with connect_site(site) as connection:
        access = connection.access
        if any(entry.name == name for entry in connection.enforced_access.tokens):
            raise InputError(f"token {name!r} already exists")
        token, entry = create_token(name, "admin" if admin else "subscriber")
        scope = {resolve_intersection_id(connection, item) for item in intersections or ()}
        entry = replace(entry, intersections=tuple(sorted(scope)))
        if valid_days is not None:
            entry = replace(entry, expires_at=datetime.now(UTC) + timedelta(days=valid_days))
        changed = replace(access, tokens=(*access.tokens, entry))
        change_access(connection, changed, lambda: typer.echo(token))


@command.command()
def revoke_token(name: TokenArgument, site: SiteOption = Path()) -> None:
    """Invalidate an API token, and disconnect the streams that use it."""
    with connect_site(site) as connection:
        access = connection.access
        tokens = tuple(entry for entry in access.tokens if entry.name != name)
        if tokens == access.tokens:
            raise InputError(f"unknown token {name!r}")
        own_digest = hash_token(connection.directory.load_token("admin"))
        if all(entry.sha256 != own_digest for entry in tokens):
            raise InputError(
                f"token {name!r} is the one in {connection.directory.get_token_path('admin')}; "
                "first put a token from `polefuse keys add-token --admin` there"
            )
        if all(entry.role != "admin" or entry.expires_at for entry in tokens):
            raise InputError(
                f"token {name!r} is the last admin token that never expires; first create another"
            )
        change_access(connection, replace(access, tokens=tokens))
        report_progress(f"Revoked token {name!r}.")


def _report_skipped_nodes(nodes: list[Node]) -> None:
    for node in nodes:
        report_progress(
            f"Node {node.name} gets no new secrets, because no running node has heard from it and "
            f"nodes/{node.name}/ is in another copy of the site directory. When it runs, run "
            "`polefuse keys renew-certificates`."
        )


def _report_new_pole_files(site: Path) -> None:
    report_progress(
        f"Old and new keys are valid. Install the files from {site / 'poles'} on the poles, "
        "then run `polefuse keys retire-pole-keys`."
    )


@command.command()
def rotate_poles(
    poles: Annotated[
        list[str] | None, typer.Argument(help="Names or IDs of poles.", show_default="all")
    ] = None,
    site: SiteOption = Path(),
) -> None:
    """Issue new keys for poles. Their old keys work until retire-pole-keys."""
    with connect_site(site) as connection:
        running, revoked_ids = connection.site, connection.enforced_access.revoked_poles
        chosen = [*map(running.get_pole, poles or ())] or [
            pole
            for sector in running.sectors
            for pole in sector.poles
            if pole.id not in revoked_ids
        ]
        rotation.rotate_pole_keys(connection, [pole.id for pole in chosen])
    _report_new_pole_files(site)


@command.command()
def rotate_root(site: SiteOption = Path()) -> None:
    """Replace the key from which all pole keys derive. The old keys work until retire-pole-keys."""
    with connect_site(site) as connection:
        _report_skipped_nodes(rotation.rotate_root_key(connection))
    _report_new_pole_files(site)


@command.command()
def retire_pole_keys(
    force: Annotated[
        bool, typer.Option("--force", help="Lock out poles that lack their new key.")
    ] = False,
    site: SiteOption = Path(),
) -> None:
    """Finish rotate-poles and rotate-root, once every pole uses its new key."""
    with connect_site(site) as connection:
        rotation.retire_pole_keys(connection, force)
    report_progress("Only the newest pole keys are valid.")


@command.command()
def renew_certificates(site: SiteOption = Path()) -> None:
    """Give every node a new private key and certificate, without a restart."""
    with connect_site(site) as connection:
        skipped_nodes = rotation.issue_node_secrets(connection, connection.access)
    if skipped_nodes:
        _report_skipped_nodes(skipped_nodes)
        raise typer.Exit(1)
    report_progress("Every node has a new certificate.")


@command.command()
def rotate_authority(site: SiteOption = Path()) -> None:
    """Add a new certificate authority to ca.pem. The nodes switch to it at retire-authority."""
    with connect_site(site) as connection:
        rotation.rotate_authority(connection)
    report_progress(
        f"Give {connection.directory.ca_path} to all subscribers, then run "
        "`polefuse keys retire-authority`."
    )


@command.command()
def retire_authority(site: SiteOption = Path()) -> None:
    """Finish rotate-authority. Subscribers that lack the new ca.pem can no longer connect."""
    with connect_site(site) as connection:
        rotation.retire_authority(connection)
    report_progress("The nodes use and trust only the new authority.")

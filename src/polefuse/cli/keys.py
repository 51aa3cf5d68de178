"""polefuse keys."""

from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from polefuse.cli.admin_options import SiteOption, connect_administrator, report_progress
from polefuse.config.access import create_token, hash_token
from polefuse.config.site import MAX_NAME_LENGTH
from polefuse.errors import InputError

command = typer.Typer(no_args_is_help=True)

PoleArgument = Annotated[str, typer.Argument(help="Name or ID of a pole.")]
TokenArgument = Annotated[str, typer.Argument(help="Name of a token, such as that of its holder.")]


@command.command("list")
def list_credentials(site: SiteOption = Path()) -> None:
    """List the API tokens, and the poles whose key was revoked or replaced."""
    with connect_administrator(site) as administrator:
        access = administrator.access
    for token in access.tokens:
        typer.echo(f"token {token.name!r}: {token.role}")
    for pole in sorted(access.revoked_poles | access.key_generations.keys()):
        typer.echo(f"pole {pole}: {'revoked' if pole in access.revoked_poles else 'key replaced'}")


@command.command()
def add_pole(pole: PoleArgument, site: SiteOption = Path()) -> None:
    """Issue a new key for a pole, and print the path of its key file. Its old key stops working."""
    with connect_administrator(site) as administrator:
        access, pole_id = administrator.access, administrator.site.get_pole(pole).id
        administrator.directory.load_root_key()  # fails before the old key stops working
        generations = access.key_generations | {pole_id: access.key_generations.get(pole_id, 0) + 1}
        revoked_poles = access.revoked_poles - {pole_id}
        administrator.change_access(
            replace(access, key_generations=generations, revoked_poles=revoked_poles)
        )
        typer.echo(administrator.directory.get_pole_path(pole_id))


@command.command()
def revoke_pole(pole: PoleArgument, site: SiteOption = Path()) -> None:
    """Make all nodes drop a pole's datagrams, until add-pole issues a new key."""
    with connect_administrator(site) as administrator:
        access, pole_id = administrator.access, administrator.site.get_pole(pole).id
        administrator.change_access(replace(access, revoked_poles=access.revoked_poles | {pole_id}))
        report_progress(f"Revoked the key of pole {pole_id}.")


@command.command()
def add_token(
    name: TokenArgument,
    admin: Annotated[bool, typer.Option("--admin", help="Allow it to change the site.")] = False,
    site: SiteOption = Path(),
) -> None:
    """Create an API token and print it. Only its hash is stored, so it cannot be shown again."""
    if not 0 < len(name) <= MAX_NAME_LENGTH:
        raise InputError(f"a token name has 1 to {MAX_NAME_LENGTH} characters, got {len(name)}")
    with connect_administrator(site) as administrator:
        access = administrator.access
        if any(entry.name == name for entry in access.tokens):
            raise InputError(f"token {name!r} already exists")
        token, entry = create_token(name, "admin" if admin else "subscriber")
        administrator.change_access(replace(access, tokens=(*access.tokens, entry)))
        typer.echo(token)


@command.command()
def revoke_token(name: TokenArgument, site: SiteOption = Path()) -> None:
    """Invalidate an API token, and disconnect the streams that use it."""
    with connect_administrator(site) as administrator:
        access = administrator.access
        tokens = tuple(entry for entry in access.tokens if entry.name != name)
        if tokens == access.tokens:
            raise InputError(f"unknown token {name!r}")
        own_digest = hash_token(administrator.directory.load_token("admin"))
        if all(entry.sha256 != own_digest for entry in tokens):
            raise InputError(
                f"token {name!r} is the one in {administrator.directory.get_token_path('admin')}; "
                "first put a token from `polefuse keys add-token --admin` there"
            )
        administrator.change_access(replace(access, tokens=tokens))
        report_progress(f"Revoked token {name!r}.")

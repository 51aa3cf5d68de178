"""The credentials of a restored site: the list that an operator confirms, or a new set."""

from collections.abc import Iterator, Mapping
from datetime import UTC, datetime

from msgspec.structs import replace

from polefuse.admin.rotation import encrypt_node_secrets, exclude_removed_nodes
from polefuse.config.access import (
    AccessList,
    Role,
    compute_key_id,
    create_token,
    describe_token,
    format_time,
    hash_token,
)
from polefuse.config.certificates import load_certificate
from polefuse.config.files import SECRET_MODE, replace_file
from polefuse.config.site import Node, Record, Site
from polefuse.config.site_directory import SiteDirectory

_ROLES: tuple[Role, ...] = ("admin", "subscriber")


class NewCredentials(Record, frozen=True):
    """What a command needs to reach the nodes that have adopted a result of replace_credentials."""

    tokens: dict[Role, str]
    authority: str  # a PEM certificate


def find_change_time(site: Site, access: AccessList) -> datetime | None:
    """Return when access was last changed, unless version 0.3.0 or earlier did so."""
    return access.changed_at or (site.created_at if access.revision == 1 else None)


def describe_credentials(site: Site, access: AccessList) -> Iterator[str]:
    """Yield one line for each kind of credential that access accepts."""
    changed_at = find_change_time(site, access)
    time_text = format_time(changed_at) if changed_at else "an unknown time, by an earlier release"
    yield f"The newest access list that is known was last changed at {time_text}. It accepts:"
    yield from (f"  {describe_token(token)}" for token in access.tokens)
    revoked_ids = sorted(access.revoked_poles)
    yield "  the keys of all poles" + (f" except {revoked_ids}" if revoked_ids else "")
    if replaced_ids := sorted(access.key_generations.keys() - access.revoked_poles):
        yield f"  replaced keys for {len(replaced_ids)} pole(s), such as {replaced_ids[:10]}"
    if access.previous_key_generations:
        yield f"  the previous keys of {len(access.previous_key_generations)} pole(s)"
    for key_id in access.root_key_ids:
        yield f"  root key {key_id}"
    if not access.root_key_ids:
        yield "  the root key of `polefuse init`"
    for authority in access.authorities:
        yield f"  certificate authority {load_certificate(authority).subject.rfc4514_string()}"
    if not access.authorities:
        yield "  the certificate authority of `polefuse init`"
    yield f"  the nodes {', '.join(node.name for node in site.trusted_nodes)}"


def replace_credentials(
    directory: SiteDirectory, site: Site, access: AccessList, public_keys: Mapping[Node, bytes]
) -> tuple[AccessList, NewCredentials]:
    """Return an access list that accepts no earlier token, pole key, root key or certificate.

    Only the nodes in public_keys get secrets, since any other may have been stolen.
    """
    tokens = {role: create_token(role, role) for role in _ROLES}
    authority = directory.add_authority()
    access = replace(
        access,
        tokens=tuple(entry for _, entry in tokens.values()),
        previous_key_generations={},
        root_key_ids=(compute_key_id(directory.add_root_key()),),
        authorities=(authority,),
        changed_at=datetime.now(UTC),
    )
    access = exclude_removed_nodes(site, access)
    access = replace(access, node_secrets=encrypt_node_secrets(directory, access, public_keys))
    return access, NewCredentials({role: token for role, (token, _) in tokens.items()}, authority)


def install_tokens(directory: SiteDirectory, access: AccessList, offered: NewCredentials) -> bool:
    """Write the tokens of offered to directory if access lists them, and return whether it does."""
    if hash_token(offered.tokens["admin"]) not in {item.sha256 for item in access.tokens}:
        return False
    for role, token in offered.tokens.items():
        replace_file(directory.get_token_path(role), token + "\n", SECRET_MODE)
    return True

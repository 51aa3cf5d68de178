"""Rotation of pole keys, the root key, node certificates and the certificate authority.

Each rotation has two changes of the access list. The first makes the new credential valid beside
the old one, and the second retires the old one once nothing uses it.
"""

from collections.abc import Collection

from msgspec.structs import replace

from polefuse.config.access import AccessList, compute_key_id, select_root_keys
from polefuse.config.certificates import create_node_certificate
from polefuse.config.files import read_file
from polefuse.config.node_secrets import NodeSecrets, encrypt_secrets, extract_public_key
from polefuse.errors import InputError
from polefuse.server.admin.administrator import Administrator
from polefuse.server.admin.cluster_client import ClusterError


def rotate_pole_keys(administrator: Administrator, poles: Collection[int]) -> None:
    """Issue a second key for those of poles that have one key. A revoked pole gets none."""
    access = administrator.access
    select_root_keys(administrator.directory.load_root_keys(), access)
    previous = {
        pole: access.key_generations.get(pole, 0)
        for pole in poles
        if pole not in access.revoked_poles and pole not in access.previous_key_generations
    }
    administrator.change_access(
        replace(
            access,
            key_generations=access.key_generations | {pole: n + 1 for pole, n in previous.items()},
            previous_key_generations=access.previous_key_generations | previous,
        )
    )


def rotate_root_key(administrator: Administrator) -> None:
    """Give the nodes a second root key, and thereby every pole a second key."""
    access, directory = administrator.access, administrator.directory
    keys = select_root_keys(directory.load_root_keys(), access)
    if len(keys) > 1:
        raise InputError(
            "the previous root key is still valid; run `polefuse keys retire-pole-keys` first, or "
            "`polefuse site pull` to write the key files of an interrupted rotation"
        )
    key_ids = tuple(map(compute_key_id, (directory.add_root_key(), *keys)))
    issue_node_secrets(administrator, replace(access, root_key_ids=key_ids))


def retire_pole_keys(administrator: Administrator, force: bool) -> None:
    """Invalidate the previous pole keys and root key. Without force, no pole may need them."""
    access = administrator.access
    if not force and (poles := _list_unconfirmed_poles(administrator)):
        raise ClusterError(
            f"{len(poles)} pole(s) use their previous key or are silent, such as {poles[:10]}; "
            "install their files from poles/, or pass --force to lock them out"
        )
    retired = replace(access, previous_key_generations={}, root_key_ids=access.root_key_ids[:1])
    administrator.change_access(retired)


def _list_unconfirmed_poles(administrator: Administrator) -> list[int]:
    access, states = administrator.access, administrator.fetch_primary_states()
    unconfirmed: set[int] = set()
    for sector in administrator.site.sectors:
        if state := states.get(sector.id):
            unconfirmed.update(state.previous_key_poles, state.silent_poles)
        else:
            unconfirmed.update(pole.id for pole in sector.poles)
    if len(access.root_key_ids) <= 1:
        unconfirmed &= access.previous_key_generations.keys()
    return sorted(unconfirmed - access.revoked_poles)


def rotate_authority(administrator: Administrator) -> None:
    """Make the nodes trust a second certificate authority, which signs nothing yet."""
    access, directory = administrator.access, administrator.directory
    if len(access.authorities) <= 1:
        authorities = (directory.load_authority(access).certificate, directory.add_authority())
        access = replace(access, authorities=authorities)
    administrator.change_access(access)


def retire_authority(administrator: Administrator) -> None:
    """Give every node a certificate of the second authority, and stop trusting the first."""
    access = administrator.access
    if len(access.authorities) <= 1:
        raise InputError("there is one authority; run `polefuse keys rotate-authority` first")
    statuses = administrator.fetch_statuses()
    for node in administrator.site.nodes:
        # A node that does not trust the new authority could not fetch this change.
        if node not in statuses or statuses[node].access_revision < access.revision:
            raise ClusterError(f"node {node.name} is down or behind; nothing was changed")
    issue_node_secrets(administrator, replace(access, authorities=access.authorities[-1:]))


def issue_node_secrets(administrator: Administrator, access: AccessList) -> None:
    """Change to access, with a new private key and certificate for every node."""
    directory, statuses = administrator.directory, administrator.fetch_statuses()
    authority = directory.load_authority(access)
    root_keys = select_root_keys(directory.load_root_keys(), access)
    encrypted = {}
    for node in administrator.site.nodes:
        if node in statuses:
            public_key = statuses[node].credentials.public_key
        else:
            public_key = read_file(directory.get_certificate_path(node), extract_public_key)
        pair = create_node_certificate(authority, node)
        secrets = NodeSecrets(pair.private_key + pair.certificate, root_keys)
        encrypted[node.id] = encrypt_secrets(secrets, public_key)
    administrator.change_access(replace(access, node_secrets=encrypted))

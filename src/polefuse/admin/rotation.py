"""Rotation of pole keys, the root key, node certificates and the certificate authority.

Each rotation has two changes of the access list. The first makes the new credential valid beside
the old one, and the second retires the old one once nothing uses it.
"""

import statistics
from collections.abc import Collection, Mapping

from msgspec.structs import replace

from polefuse.admin.access_changes import change_access
from polefuse.admin.cluster_client import ClusterError
from polefuse.admin.connection import SiteConnection
from polefuse.config.access import AccessList, compute_key_id, select_root_keys
from polefuse.config.certificates import create_node_certificate
from polefuse.config.node_secrets import NodeSecrets, encrypt_secrets
from polefuse.config.site import Node, Site
from polefuse.config.site_directory import SiteDirectory
from polefuse.errors import InputError
from polefuse.node_api.status import NodeStatus


def rotate_pole_keys(connection: SiteConnection, poles: Collection[int]) -> None:
    """Issue a second key for each of poles. One that has two must be using the newer one."""
    access = connection.access
    select_root_keys(connection.directory.load_root_keys(), access)
    if revoked := sorted(connection.enforced_access.revoked_poles.intersection(poles)):
        raise InputError(
            f"poles {revoked[:10]} are revoked; `polefuse keys add-pole` issues a key for one"
        )
    if not poles:
        raise InputError("every pole is revoked; `polefuse keys add-pole` issues a key for one")
    if (unfinished := access.previous_key_generations.keys() & poles) and (
        unconfirmed := sorted(unfinished.intersection(_list_unconfirmed_poles(connection)))
    ):
        raise ClusterError(
            f"{len(unconfirmed)} pole(s) may still need the key from before their last rotation, "
            f"such as {unconfirmed[:10]}; nothing was changed. Run `polefuse keys "
            "retire-pole-keys` first, or `polefuse site pull` to write the key files of an "
            "interrupted rotation"
        )
    previous = {pole: access.key_generations.get(pole, 0) for pole in poles}
    generations = {pole: n + 1 for pole, n in previous.items()}
    change_access(
        connection,
        replace(
            access,
            key_generations=access.key_generations | generations,
            previous_key_generations=access.previous_key_generations | previous,
        ),
    )


def rotate_root_key(connection: SiteConnection) -> list[Node]:
    """Give every pole a second key with a second root key. Return as issue_node_secrets does."""
    access, directory = connection.access, connection.directory
    keys = select_root_keys(directory.load_root_keys(), access)
    if len(keys) > 1:
        raise InputError(
            "the previous root key is still valid; run `polefuse keys retire-pole-keys` first, or "
            "`polefuse site pull` to write the key files of an interrupted rotation"
        )
    key_ids = tuple(map(compute_key_id, (directory.add_root_key(), *keys)))
    access = exclude_removed_nodes(connection.site, replace(access, root_key_ids=key_ids))
    return issue_node_secrets(connection, access)


def exclude_removed_nodes(site: Site, access: AccessList) -> AccessList:
    """Return access with the record that no removed node gets its first root key, which is new."""
    excluded = {key: access.excluded_node_ids.get(key, ()) for key in access.root_key_ids}
    excluded[access.root_key_ids[0]] = tuple({*site.removed_node_ids, *site.destroyed_node_ids})
    return replace(access, excluded_node_ids=excluded)


def retire_pole_keys(connection: SiteConnection, force: bool) -> None:
    """Invalidate the previous pole keys and root key. Without force, no pole may need them."""
    access = connection.access
    if not force and (poles := _list_unconfirmed_poles(connection)):
        raise ClusterError(
            f"{len(poles)} pole(s) use their previous key or are silent, such as {poles[:10]}; "
            "install their files from poles/, or pass --force to lock them out"
        )
    retired = replace(access, previous_key_generations={}, root_key_ids=access.root_key_ids[:1])
    change_access(connection, retired)


def _list_unconfirmed_poles(connection: SiteConnection) -> list[int]:
    access, states = connection.enforced_access, connection.fetch_primary_states()
    unconfirmed: set[int] = set()
    for sector in connection.site.sectors:
        if state := states.get(sector.id):
            unconfirmed.update(state.previous_key_poles, state.silent_poles, state.unheard_poles)
        else:
            unconfirmed.update(pole.id for pole in sector.poles)
    if len(access.root_key_ids) <= 1:
        unconfirmed &= access.previous_key_generations.keys()
    return sorted(unconfirmed - access.revoked_poles)


def rotate_authority(connection: SiteConnection) -> None:
    """Make the nodes trust a second certificate authority, which signs nothing yet."""
    access, directory = connection.access, connection.directory
    if len(access.authorities) > 1:
        raise InputError(
            "there are two authorities; run `polefuse keys retire-authority` first, or "
            "`polefuse site pull` to write the ca.pem of an interrupted rotation"
        )
    authorities = (directory.load_authority(access).certificate, directory.add_authority())
    change_access(connection, replace(access, authorities=authorities))


def retire_authority(connection: SiteConnection) -> None:
    """Give every node a certificate of the second authority, and stop trusting the first."""
    access = connection.access
    if len(access.authorities) <= 1:
        raise InputError("there is one authority; run `polefuse keys rotate-authority` first")
    statuses = connection.fetch_current_statuses()
    for node in connection.site.trusted_nodes:
        # A node that does not trust the new authority could not fetch this change.
        if node not in statuses:
            raise ClusterError(f"node {node.name} is down or behind; nothing was changed")
    issue_node_secrets(connection, replace(access, authorities=access.authorities[-1:]))


def issue_node_secrets(connection: SiteConnection, access: AccessList) -> list[Node]:
    """Change to access, with a new private key and certificate for every trusted node.

    Return the nodes that keep their old secrets, because their public key is unknown.
    """
    directory, statuses = connection.directory, connection.fetch_statuses()
    public_keys, kept_secrets, skipped_nodes = {}, {}, []
    for node in connection.site.trusted_nodes:
        if public_key := _find_public_key(node, statuses) or directory.find_public_key(node):
            public_keys[node] = public_key
        else:
            skipped_nodes.append(node)
            if node.id in access.node_secrets:
                kept_secrets[node.id] = access.node_secrets[node.id]
    encrypted = encrypt_node_secrets(directory, access, public_keys) | kept_secrets
    change_access(connection, replace(access, node_secrets=encrypted))
    return skipped_nodes


def encrypt_node_secrets(
    directory: SiteDirectory, access: AccessList, public_keys: Mapping[Node, bytes]
) -> dict[int, bytes]:
    """Return AccessList.node_secrets with a new certificate and the root keys of access."""
    authority = directory.load_authority(access)
    root_keys = select_root_keys(directory.load_root_keys(), access)
    encrypted = {}
    for node, public_key in public_keys.items():
        pair = create_node_certificate(authority, node)
        secrets = NodeSecrets(pair.private_key + pair.certificate, root_keys)
        encrypted[node.id] = encrypt_secrets(secrets, public_key)
    return encrypted


def _find_public_key(node: Node, statuses: Mapping[Node, NodeStatus]) -> bytes | None:
    """Return the key that node reports or, if it is down, the one that its peers saw last."""
    if node in statuses:
        return statuses[node].credentials.public_key
    reported = (status.workers[0].peer_public_keys.get(node.id) for status in statuses.values())
    keys = [key for key in reported if key]
    return statistics.mode(keys) if keys else None

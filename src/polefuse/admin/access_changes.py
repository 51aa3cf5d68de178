"""Changes of a running site's tokens, keys and certificates."""

import functools
from collections.abc import Callable
from datetime import UTC, datetime

from msgspec.structs import replace

from polefuse.admin.cluster_client import ClusterError
from polefuse.admin.cluster_view import ClusterView
from polefuse.admin.connection import SiteConnection
from polefuse.admin.directory_checks import is_unknown_revision, require_known_revision
from polefuse.admin.directory_updates import save_credentials
from polefuse.admin.proposer import UnknownVotesError
from polefuse.admin.pull import report_as_applied
from polefuse.config.access import AccessList
from polefuse.config.configuration import Configuration
from polefuse.config.revisions import seal_revision
from polefuse.config.revocations import Revocations, extract_revocations
from polefuse.config.votes import compute_vote_weights, is_quorum


def change_access(
    connection: SiteConnection,
    access: AccessList,
    report_decision: Callable[[], None] = lambda: None,
) -> None:
    """Make access the next revision. report_decision is called as soon as it is decided."""
    current, view = connection.access, connection.fetch_view()
    changes_keys, revocations = _changes_keys(current, access), extract_revocations(current, access)
    connection.require_data_volume(view)
    if changes_keys:  # Keys are issued by the lists of poles and nodes.
        require_known_revision(connection, connection.initial_header)
    if view.awaits_restore:  # The original volumes may return instead, with another branch.
        connection.client.add_revocations(connection.site.generation, revocations)
    try:
        connection.commit_configuration(seal_access(connection, access), view, report_decision)
    except UnknownVotesError:
        if changes_keys or set(access.tokens) - set(current.tokens) or not revocations:
            raise
        _distribute_revocations(connection, revocations, view)
    running = connection.site
    has_later_file = is_unknown_revision(running, connection.initial_header)
    with report_as_applied(), connection.lock_directory():
        saved = connection.load_local_access()
        if has_later_file and saved and not _changes_keys(saved, connection.access):
            connection.directory.save_access(connection.access)  # Pole files may await a restore.
        else:
            site = running if has_later_file else connection.site
            save_credentials(connection.directory, site, connection.access)


def seal_access(connection: SiteConnection, access: AccessList) -> Configuration:
    """Return the successor with access. Omitting the revoked tokens frees their names."""
    tokens = connection.revocations.restrict_access(access).tokens
    access = replace(access, tokens=tokens, changed_at=datetime.now(UTC))
    return Configuration(connection.site, seal_revision(access, connection.access))


def _changes_keys(current: AccessList, target: AccessList) -> bool:
    """Return whether target does more than change tokens and revoke poles."""
    return target != replace(
        current,
        tokens=target.tokens,
        revoked_poles=current.revoked_poles | target.revoked_poles,
        revision=target.revision,
        lineage=target.lineage,
        changed_at=target.changed_at,
    )


def _distribute_revocations(
    connection: SiteConnection, revocations: Revocations, view: ClusterView
) -> None:
    """Save revocations on a quorum without a revision, whose number may already be taken."""
    connection.client.add_revocations(connection.site.generation, revocations)
    has_quorum = functools.partial(is_quorum, compute_vote_weights(connection.site))
    nodes = list(view.statuses)
    failures = connection.client.push_configuration(nodes, connection.configuration, has_quorum)
    if not has_quorum(view.statuses.keys() - failures.keys()):
        raise ClusterError(
            f"too few nodes saved the revocation ({next(iter(failures.values())).message}); "
            "repeat the command"
        )

"""The copy of a node's vote on the next configuration that outlives its data directory."""

from pathlib import Path
from typing import Final, Literal

import msgspec

from polefuse.config.configuration import Configuration
from polefuse.config.files import replace_file
from polefuse.config.site import Record
from polefuse.config.votes import Vote
from polefuse.durability import sync_directory
from polefuse.logs import log_error

UNKNOWN_VOTE: Final = Vote("", lacks_earlier_votes=True)


class HostVote(Record, frozen=True):
    """The content of the file in the cache directory."""

    vote: Vote = UNKNOWN_VOTE
    # The highest of any base on which the node has voted. A command can combine an older site with
    # a newer access list, so their sum would not show a lost revision.
    site_revision: int = 0
    access_revision: int = 0
    format_version: Literal[1] = 1


def select_vote(base: Configuration, checksum: str, local: Vote, host: HostVote) -> Vote:
    """Return a node's state in the round that follows base, which has checksum."""
    votes = [vote for vote in (host.vote, local) if vote.base_checksum == checksum]
    vote = max(
        votes,
        key=lambda vote: (vote.promised, vote.accepted.ballot if vote.accepted else (0, 0)),
        default=Vote(checksum),
    )
    is_incomplete = (
        host.site_revision > base.site.revision or host.access_revision > base.access.revision
    )
    is_recovered = bool(vote.accepted and vote.accepted.successor) and (
        vote.is_recovered or vote.accepted != local.accepted
    )
    return msgspec.structs.replace(
        vote,
        is_incomplete=is_incomplete,
        is_recovered=is_recovered,
        # local cannot vouch for itself, since it may be part of a volume snapshot.
        lacks_earlier_votes=host.vote.lacks_earlier_votes,
    )


def update_host_vote(
    host: HostVote, base: Configuration, vote: Vote, has_accepted: bool
) -> HostVote:
    """Return host after vote, which was cast in the round that follows base.

    With has_accepted, a proposer has had its promises, so no voter has a revision after base.
    """
    if has_accepted:
        return HostVote(vote, base.site.revision, base.access.revision)
    return HostVote(
        # The vote of the later round is needed again once the node has fetched that round's base.
        host.vote if vote.is_incomplete else vote,
        max(host.site_revision, base.site.revision),
        max(host.access_revision, base.access.revision),
    )


def save_host_record(path: Path, host: Record | frozenset[int]) -> None:
    """Write host to path. A failure is only logged, so that it cannot block a revocation."""
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        sync_directory(path.parent.parent)
        replace_file(path, msgspec.json.encode(host).decode())
    except OSError as error:
        log_error("host_record_not_saved", error)

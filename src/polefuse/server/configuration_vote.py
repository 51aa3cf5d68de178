"""The copy of a node's vote on the next configuration that outlives its data directory."""

from pathlib import Path
from typing import Literal

import msgspec

from polefuse.config.configuration import Configuration
from polefuse.config.files import replace_file
from polefuse.config.site import Record
from polefuse.config.votes import Vote
from polefuse.durability import sync_directory
from polefuse.server.logs import log_error


class HostVote(Record, frozen=True):
    """The content of the file in the cache directory."""

    round_index: int  # of the latest round in which the node has voted
    vote: Vote
    format_version: Literal[1] = 1


def _get_round_index(base: Configuration) -> int:
    return base.site.revision + base.access.revision


def select_vote(base: Configuration, checksum: str, local: Vote, host: HostVote) -> Vote:
    """Return a node's state in the round that follows base, which has checksum."""
    votes = [vote for vote in (host.vote, local) if vote.base_checksum == checksum]
    vote = max(
        votes,
        key=lambda vote: (vote.promised, vote.accepted.ballot if vote.accepted else (0, 0)),
        default=Vote(checksum),
    )
    return msgspec.structs.replace(vote, is_incomplete=host.round_index > _get_round_index(base))


def update_host_vote(host: HostVote, base: Configuration, vote: Vote) -> HostVote:
    """Return host after vote, which was cast in the round that follows base."""
    return HostVote(host.round_index if vote.is_incomplete else _get_round_index(base), vote)


def save_host_vote(path: Path, host: HostVote) -> None:
    """Write host to path. A failure is only logged, so that it cannot block a revocation."""
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        sync_directory(path.parent.parent)
        replace_file(path, msgspec.json.encode(host).decode())
    except OSError as error:
        log_error("host_vote_not_saved", error)

"""The files with a node's configuration and vote, in its data directory and its host directory.

The host directory is outside the data volume. Its copies outlive the loss or the rollback of that.
"""

import os
from pathlib import Path
from typing import Final, Literal, NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace

from polefuse.config.configuration import Configuration
from polefuse.config.files import read_file, replace_file
from polefuse.config.revisions import hash_content, is_decided
from polefuse.config.revocations import Revocations
from polefuse.config.site import Record, Site
from polefuse.config.votes import Vote
from polefuse.constants import SECOND_NS
from polefuse.durability import create_directory
from polefuse.errors import InputError
from polefuse.logs import log_error, log_warning
from polefuse.server.configuration.acceptor import UNKNOWN_VOTE, HostVote
from polefuse.server.disk.disk_reserve import DiskReserve

_Stored = TypeVar("_Stored")

CONFIGURATION_FILE_NAME: Final = "configuration.json"


class StoredConfiguration(Record, frozen=True):
    """The content of configuration.json."""

    node: int
    configuration: Configuration
    format_version: Literal[1, 2] = 1
    checksum: str = ""  # since format_version 2
    revocations: Revocations | None = None

    def compute_checksum(self) -> str:
        """Return the checksum of node, configuration and revocations."""
        site, access = self.configuration.site, self.configuration.access
        fields = self.node, self.configuration.compute_checksum(), site.lineage, access.lineage
        suffix = self.revocations.compute_checksum() if self.revocations else ""
        return hash_content(msgspec.json.encode(fields) + suffix.encode())

    @property
    def is_intact(self) -> bool:
        if self.checksum or self.format_version > 1:
            return self.checksum == self.compute_checksum()
        # Version 0.1.0 stored no lineage.
        site, access = self.configuration.site, self.configuration.access
        return all(is_decided(item) or not item.lineage for item in (site, access))


class NodeState(NamedTuple):
    """What a node keeps across a restart."""

    stored: StoredConfiguration | None  # None keeps the configuration files as they are
    vote: Vote
    host_vote: HostVote
    added_sector_ids: frozenset[int]
    # An import needs the configuration.json of such a volume, so it is not replaced.
    is_volume_refused: bool = False


class ConfigurationFiles:
    """The files of node of site. Each must be loaded before the first save_state.

    Attributes:
        host_problem: Why the last save_state could not write to host_directory, or "".
        host_bundle_directory: The directory for the bundles and maps that the host's copy needs.
    """

    def __init__(self, directory: Path, node: int, site: Site, host_directory: Path) -> None:
        self.path = directory / CONFIGURATION_FILE_NAME
        self.vote_path = directory / "configuration-vote.json"
        self.reserve = DiskReserve(directory)
        self.host_problem = ""
        self._node, self._site_identity = node, site.compute_identity()
        key = hash_content(bytes(directory.absolute()) + f" {self._site_identity} {node}".encode())
        self.host_bundle_directory = host_directory / "rollouts" / key
        self._host_path = host_directory / "configurations" / key
        self._host_vote_path = host_directory / "votes" / key
        self._added_path = host_directory / "added-sectors" / key
        self._contents: dict[Path, object] = {}  # as last loaded or saved

    def load_configuration(self) -> StoredConfiguration | None:
        """Return the data directory's copy. Raise InputError if it is another node's."""
        if stored := self._load_configuration(self.path):
            site = stored.configuration.site
            if stored.node != self._node or site.compute_identity() != self._site_identity:
                raise InputError(
                    f"data directory {self.path.parent} belongs to node {stored.node} of site "
                    f"{site.name!r}, created at {site.created_at.isoformat()} with id = {site.id!r}"
                )
        return stored

    def load_host_configuration(self) -> StoredConfiguration | None:
        """Return the host directory's copy, unless it is missing or damaged."""
        return self._load_configuration(self._host_path)

    def load_vote(self) -> Vote:
        """Return the data directory's vote."""
        vote = self._load_value(self.vote_path, Vote, UNKNOWN_VOTE)
        if vote is not UNKNOWN_VOTE and is_copied_file(self.vote_path):
            vote = self._contents[self.vote_path] = replace(vote, lacks_earlier_votes=True)
        return vote

    def load_host_vote(self) -> HostVote:
        """Return the host directory's vote."""
        return self._load_value(self._host_vote_path, HostVote, HostVote())

    def load_added_sector_ids(self) -> frozenset[int]:
        """Return ConfigurationStore.added_sector_ids."""
        return self._load_value(self._added_path, frozenset[int], frozenset[int]())

    def save_state(self, state: NodeState) -> None:
        """Write the files that differ from state. Raise OSError if the data directory fails.

        A failure of the host directory is only reported, so that it cannot block a revocation.
        A vote replaces that of the previous round, so it is written after its base.
        """
        errors = [self._save_host_value(self._added_path, state.added_sector_ids)]
        if state.stored:
            errors.append(self._save_host_value(self._host_path, state.stored))
            if not state.is_volume_refused:
                self._save_value(self.path, state.stored)
            elif errors[-1]:
                raise errors[-1]
        self._save_value(self.vote_path, state.vote)
        errors.append(self._save_host_value(self._host_vote_path, state.host_vote))
        problem = ""
        if error := next(filter(None, errors), None):
            problem = (
                f"it cannot write to its host directory {self._host_path.parents[1]} "
                f"({error.strerror}), so it would not recognize a snapshot of its data volume"
            )
            if problem != self.host_problem:
                log_error("host_record_not_saved", error)
        self.host_problem = problem

    def _save_value(self, path: Path, value: object) -> None:
        if self._contents.get(path) != value:
            self._contents.pop(path, None)  # A failed write may have replaced the file.
            if path.parent == self.path.parent:
                self.reserve.release_if_needed()
            else:
                create_directory(path.parent)
            replace_file(path, msgspec.json.encode(value))
            self._contents[path] = value

    def _save_host_value(self, path: Path, value: object) -> OSError | None:
        try:
            self._save_value(path, value)
        except OSError as error:
            return error
        return None

    def _load_configuration(self, path: Path) -> StoredConfiguration | None:
        stored: StoredConfiguration | None = self._load_value(path, StoredConfiguration, None)
        if stored and not stored.is_intact:
            log_warning("configuration_unreadable", error=f"{path}: wrong checksum")
            del self._contents[path]
            return None
        return stored

    def _load_value(self, path: Path, value_type: type, default: _Stored) -> _Stored:
        value = default
        try:
            if os.path.exists(path):  # noqa: PTH110 (Path.exists can raise PermissionError)
                value = read_file(path, msgspec.json.Decoder(value_type).decode)
        except InputError as error:
            # The other nodes hold the same configuration, and it is fetched from them.
            log_warning("configuration_unreadable", error=error)
        self._contents[path] = value
        return value


def is_copied_file(path: Path) -> bool:
    """Return whether path was created with an earlier modification time, as by `cp -a`."""
    status = path.stat()
    return status.st_mtime_ns + SECOND_NS < status.st_ctime_ns

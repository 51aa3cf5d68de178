"""A node's durable copy of the configuration, and its vote on the next one."""

import contextlib
from pathlib import Path
from typing import Final, Literal, TypeVar

import msgspec

from polefuse.config.configuration import Configuration, merge_configurations
from polefuse.config.files import read_file, replace_file
from polefuse.config.revisions import Document, choose_revision
from polefuse.config.site import Record
from polefuse.config.votes import Proposal, Vote, cast_vote
from polefuse.errors import InputError
from polefuse.server.disk_reserve import DiskReserve
from polefuse.server.logs import log_error, log_warning

_Stored = TypeVar("_Stored")

# The configuration and the vote, each with the temporary file that replaces it.
_RESERVED_COPY_COUNT: Final = 4
# A checkpoint of the vote log, which must be durable before expired history is deleted.
_RESERVED_BYTES_PER_REPLICA: Final = 2 << 20


class _StoredConfiguration(Record, frozen=True):
    node: int
    configuration: Configuration
    format_version: Literal[1] = 1


class ConfigurationStore:
    """Starts from the newer of installed and the configuration that directory holds.

    Only a decided configuration is saved, so a file that was edited by hand never outlives the
    process that read it.
    """

    def __init__(self, directory: Path, node: int, installed: Configuration) -> None:
        self._node = node
        self._path = directory / "configuration.json"
        self._vote_path = directory / "configuration-vote.json"
        self._reserve = DiskReserve(directory)
        self.configuration = installed
        if stored := self._load_configuration(installed):
            self.configuration = Configuration(
                _choose_installed(stored.site, installed.site),
                _choose_installed(stored.access, installed.access),
            )
        self._vote = Vote(self.configuration.compute_checksum())
        vote = _load_optional_file(self._vote_path, Vote)
        if vote is not None and vote.base_checksum == self._vote.base_checksum:
            self._vote = vote
        if self.configuration != stored:
            try:
                self._save_configuration(self.configuration)
            except OSError as error:
                # A node with a full disk must still start and serve reads.
                log_error("configuration_not_saved", error)

    def adopt_configuration(self, offered: Configuration) -> bool:
        """Save and use the newer decided parts of offered. Return whether there were any."""
        merged = merge_configurations(self.configuration, offered)
        if merged == self.configuration:
            return False
        self._save_configuration(merged)
        self.configuration, self._vote = merged, Vote(merged.compute_checksum())
        return True

    def record_vote(self, proposal: Proposal) -> Vote:
        """Return this node's durable answer to proposal."""
        vote = cast_vote(self.configuration, self._vote, proposal)
        if vote is not self._vote:
            self._replace_file(self._vote_path, vote)
            self._vote = vote
        # Only a promise has to report the accepted proposal, which is as large as the site.
        return vote if proposal.successor is None else Vote(vote.base_checksum, vote.promised)

    def maintain_reserve(self) -> None:
        """Set aside the space that a change needs on a full disk."""
        replica_count = sum(self._node in item.node_ids for item in self.configuration.site.sectors)
        with contextlib.suppress(OSError):
            self._reserve.allocate_space(
                _RESERVED_COPY_COUNT * self._path.stat().st_size
                + _RESERVED_BYTES_PER_REPLICA * (replica_count + 1)
            )

    def _load_configuration(self, installed: Configuration) -> Configuration | None:
        if (stored := _load_optional_file(self._path, _StoredConfiguration)) is None:
            return None
        site = stored.configuration.site
        if (
            stored.node != self._node
            or site.compute_identity() != installed.site.compute_identity()
        ):
            raise InputError(
                f"data directory {self._path.parent} belongs to node {stored.node} of site "
                f"{site.name!r}, created at {site.created_at.isoformat()} with id = {site.id!r}"
            )
        # Version 0.1.0 stored no checksums.
        return stored.configuration.seal_documents()

    def _save_configuration(self, configuration: Configuration) -> None:
        if configuration.is_decided:
            self._replace_file(self._path, _StoredConfiguration(self._node, configuration))

    def _replace_file(self, path: Path, value: Record) -> None:
        self._reserve.release_if_needed()
        replace_file(path, msgspec.json.encode(value).decode())


def _choose_installed(stored: Document, installed: Document) -> Document:
    try:
        return choose_revision(stored, installed)
    except InputError as error:
        log_warning("site_edit_ignored", error=error, remedy="run `polefuse site apply`")
        return stored


def _load_optional_file(path: Path, value_type: type[_Stored]) -> _Stored | None:
    if not path.exists():
        return None
    try:
        return read_file(path, msgspec.json.Decoder(value_type).decode)
    except InputError as error:
        # The other nodes hold the same configuration, and it is fetched from them.
        log_warning("configuration_unreadable", error=error)
        return None

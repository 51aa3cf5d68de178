"""The configuration that a node uses, and its vote on the next one."""

import contextlib
from collections.abc import Mapping
from pathlib import Path
from typing import Final

from msgspec.structs import replace

from polefuse.config.access import AccessList
from polefuse.config.configuration import (
    Configuration,
    RestoreRequest,
    SharedConfiguration,
    is_older_generation,
    merge_configurations,
    require_same_site,
)
from polefuse.config.revisions import (
    Document,
    choose_revision,
    has_abandoned,
    index_lineage,
    is_decided,
    seal_released_revision,
)
from polefuse.config.revocations import Revocations
from polefuse.config.site import ABANDONED_BRANCH, Site, describe_generation
from polefuse.config.votes import Proposal, Vote
from polefuse.errors import InputError
from polefuse.logs import log_error, log_warning
from polefuse.node_api.status import VolumeStatus
from polefuse.server.configuration.acceptor import ConfigurationAcceptor
from polefuse.server.configuration.files import (
    ConfigurationFiles,
    NodeState,
    StoredConfiguration,
    is_copied_file,
)
from polefuse.server.disk.data_directory import DataDirectory
from polefuse.server.disk.generations import has_history, read_generation, write_generation
from polefuse.storage.copy_detection import RESTORED_MARKER_NAME

# The configuration and the vote, each with the temporary file that replaces it.
_RESERVED_COPY_COUNT: Final = 4
# A checkpoint of the vote log, which must be durable before expired history is deleted.
_RESERVED_BYTES_PER_REPLICA: Final = 2 << 20


class ConfigurationStore:
    """Starts from the newest of installed and the copies in directory and host_directory.

    Its methods change only the memory, and no reply may leave before get_state has been saved.
    Only a decided configuration is saved, so a file that was edited by hand never outlives the
    process that read it.

    Attributes:
        is_verified: False from a start with a damaged file, which may have held revocations, until
            another node or an administrator offers a configuration.
        revocations: Those that were made without a round, in the generation in use.
        added_sector_ids: The sectors that were added with this node as a member while it had
            host_directory. Its host records therefore show whether they have started.
    """

    def __init__(
        self, directory: Path, node: int, installed: Configuration, host_directory: Path
    ) -> None:
        self._node, self._directory = node, DataDirectory(directory)
        self.files = files = ConfigurationFiles(directory, node, installed.site, host_directory)
        stored, host_copy = files.load_configuration(), files.load_host_configuration()
        self.is_verified = stored is not None or not files.path.exists()
        self._has_host_copy = host_copy is not None
        self.added_sector_ids = files.load_added_sector_ids()
        self._acceptor = ConfigurationAcceptor(node, files.load_vote(), files.load_host_vote())
        if stored and not stored.checksum:  # Versions up to 0.2.0 kept no vote on the host.
            self._acceptor.trust_released_vote(files.vote_path.exists(), is_copied_file(files.path))
        if (directory / RESTORED_MARKER_NAME).exists():
            self._acceptor.distrust_snapshot()
        copies = [item for item in (stored, host_copy) if item]
        self._use_configuration(_choose_newest(copies, installed))
        self.revocations = Revocations()
        for item in copies:
            if item.configuration.site.generation == self.configuration.site.generation:
                self.revocations |= item.revocations
        self._stored: StoredConfiguration | None = None
        self.volume = self._inspect_volume()
        self._save_or_log()  # A node with a full disk must still start and serve reads.

    @property
    def enforced_access(self) -> AccessList:
        """The access list in use, restricted by revocations."""
        return self.revocations.restrict_access(self.configuration.access)

    @property
    def is_placeholder(self) -> bool:
        """Whether the installed files stand in for a damaged configuration.json."""
        return not (self.is_verified or self._has_host_copy)

    @property
    def is_volume_refused(self) -> bool:
        """Whether the data directory holds results of another generation."""
        return bool(self.volume.generations - {self.configuration.site.generation})

    def adopt_configuration(self, offered: Configuration) -> None:
        """Use the newer decided parts of offered.

        Raise InputError if they conflict. A conflict of the sites does not delay a revocation.
        If identify_branch of the site has changed, enter_generation must follow.
        """
        self._require_compatible(offered.site)
        if offered.site.generation != self.configuration.site.generation:
            # Nothing of it is used unless its site file is valid.
            merge_configurations(self.configuration, offered)
        conflicts = []
        for part in ("access", "site"):
            try:
                candidate = replace(self.configuration, **{part: getattr(offered, part)})
                merged = merge_configurations(self.configuration, candidate)
            except InputError as error:
                conflicts.append(error)
                continue
            self.is_verified |= part == "access" and is_decided(offered.access)
            if merged.site.generation != self.configuration.site.generation:
                self.revocations = Revocations()
            if merged != self.configuration:
                self.added_sector_ids |= self._list_added_sectors(merged.site)
                self._use_configuration(merged)
        if conflicts:
            raise conflicts[0]

    def adopt_shared_configuration(self, offered: SharedConfiguration) -> None:
        """Call adopt_configuration, and merge the revocations, which cannot conflict."""
        self._require_compatible(offered.site)
        try:
            self.adopt_configuration(offered.configuration)
        finally:
            if offered.site.generation == self.configuration.site.generation:
                self.revocations |= offered.revocations

    def adopt_accepted_proposal(self, decided_checksums: set[str]) -> None:
        """Adopt the successor that this node has accepted, if it has one of decided_checksums."""
        vote = self.get_vote()
        successor = vote.accepted.successor if vote.accepted else None
        if successor and successor.compute_checksum() in decided_checksums:
            self.adopt_configuration(successor)

    def adopt_restore(self, request: RestoreRequest) -> bool:
        """Use the configuration of request, and return whether enter_generation must follow."""
        generation = request.configuration.site.generation
        is_repetition = self.configuration.site.generation == generation
        if others := self.volume.generations - {generation, *request.replaced_generations}:
            raise InputError(f"another restore has moved it to {describe_generation(min(others))}")
        self.adopt_configuration(request.configuration)
        self._acceptor.trust_new_generation()
        return self.is_volume_refused or not is_repetition

    def enter_generation(self, is_restore: bool) -> None:
        """Judge the data directory again or, with is_restore, move it to the generation in use.

        No replica and no save may be running.
        """
        self.volume = self._inspect_volume()
        if is_restore:
            self._save_or_log()  # The host then knows the generation before the volume has it.
            try:
                for path in self._directory.list_sector_paths():
                    write_generation(path, self.configuration.site.generation)
            except OSError as error:
                log_error("generation_not_saved", error)
            self.volume = self._inspect_volume()
        self._save_or_log()

    def get_vote(self) -> Vote:
        """Return this node's state in the round that follows the configuration in use."""
        return self._acceptor.get_vote()

    def recover_vote(self, peer_votes: Mapping[int, Vote]) -> None:
        """See ConfigurationAcceptor.recover_vote."""
        if self.is_verified:
            self._acceptor.recover_vote(peer_votes)

    def record_vote(self, proposal: Proposal) -> Vote:
        """Return this node's answer to proposal."""
        # The proposer's base is the newest configuration that it knows.
        self.is_verified |= self._acceptor.record_vote(proposal)
        vote = self.get_vote()
        # Only a promise has to report the accepted proposal, which is as large as the site.
        return vote if proposal.successor is None else Vote(vote.base_checksum, vote.promised)

    def get_state(self) -> NodeState:
        """Return the argument for files.save_state, which any thread may call."""
        configuration, revocations = self.configuration, self.revocations or None
        stored = self._stored
        is_current = stored and stored.configuration is configuration
        if not (self.is_verified and configuration.is_decided):
            stored = None
        elif not (stored and is_current and stored.revocations == revocations):
            stored = StoredConfiguration(self._node, configuration, 2, revocations=revocations)
            stored = self._stored = replace(stored, checksum=stored.compute_checksum())
        vote, host_vote = self._acceptor.vote, self._acceptor.host_vote
        return NodeState(stored, vote, host_vote, self.added_sector_ids, self.is_volume_refused)

    def save_configuration(self) -> None:
        """Make the present state durable on the calling thread."""
        self.files.save_state(self.get_state())

    def maintain_reserve(self) -> None:
        """Set aside the space that a change needs on a full disk."""
        replica_count = sum(self._node in item.node_ids for item in self.configuration.site.sectors)
        with contextlib.suppress(OSError):
            self.files.reserve.allocate_space(
                _RESERVED_COPY_COUNT * self.files.path.stat().st_size
                + _RESERVED_BYTES_PER_REPLICA * (replica_count + 1)
            )

    def _require_compatible(self, offered: Site) -> None:
        require_same_site(self.configuration.site, offered)
        if is_older_generation(offered, self.configuration.site) and self.configuration.is_decided:
            raise InputError(
                f"the configuration is of {describe_generation(offered.generation)}, which a "
                "restore has replaced; run `polefuse site pull`"
            )

    def _use_configuration(self, configuration: Configuration) -> None:
        self.configuration = configuration
        self._acceptor.set_base(configuration)

    def _inspect_volume(self) -> VolumeStatus:
        generations = set()
        for path in self._directory.list_sector_paths():
            with contextlib.suppress(OSError):  # Its replica reports the error, and does not start.
                if has_history(path):
                    generations.add(read_generation(path))
        if (stored := self.files.load_configuration()) is None:
            return VolumeStatus(frozenset(generations))
        site = stored.configuration.seal_documents().site
        checksum, current = index_lineage(site)[site.revision], self.configuration.site
        # The restores of version 0.3.0 started no generation, so only the lineage shows them.
        is_initial = generations and not current.generation
        if is_initial and has_abandoned(current, site.revision, site.lineage):
            generations = {ABANDONED_BRANCH}
        return VolumeStatus(frozenset(generations), site.revision, checksum)

    def _save_or_log(self) -> None:
        try:
            self.save_configuration()
        except OSError as error:
            log_error("configuration_not_saved", error)

    def _list_added_sectors(self, site: Site) -> set[int]:
        """Return the IDs of this node's sectors that are new in site, unless it is catching up."""
        current = self.configuration.site
        if self.get_vote().lacks_earlier_votes or site.revision != current.revision + 1:
            return set()
        own_ids = {sector.id for sector in site.sectors if self._node in sector.node_ids}
        return own_ids - {sector.id for sector in current.sectors}


def _choose_newest(copies: list[StoredConfiguration], installed: Configuration) -> Configuration:
    """Return the newest site and access list. Of two that conflict, the first of copies wins."""
    if not copies:
        return installed
    newest = copies[0].configuration.seal_documents()
    access = seal_released_revision(installed.access, newest.access, newest.site)
    for item in (*(copy.configuration for copy in copies[1:]), replace(installed, access=access)):
        newest = Configuration(
            _choose_document(newest.site, item.site), _choose_document(newest.access, item.access)
        )
    return newest


def _choose_document(stored: Document, offered: Document) -> Document:
    try:
        return choose_revision(stored, offered)
    except InputError as error:
        log_warning("site_edit_ignored", error=error, remedy="run `polefuse site apply`")
        return stored

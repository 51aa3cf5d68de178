"""A node's durable copy of the configuration, and its vote on the next one."""

import contextlib
from collections.abc import Mapping
from pathlib import Path
from typing import Final, Literal, TypeVar

import msgspec
from msgspec.structs import replace

from polefuse.config.access import AccessList
from polefuse.config.configuration import (
    Configuration,
    SharedConfiguration,
    merge_configurations,
    require_same_site,
)
from polefuse.config.files import read_file, replace_file
from polefuse.config.revisions import (
    Document,
    choose_revision,
    has_given_up,
    hash_content,
    is_decided,
    seal_released_revision,
    supersedes_revision,
)
from polefuse.config.revocations import Revocations, extract_decided_revocations
from polefuse.config.site import Record, Site
from polefuse.config.votes import (
    Proposal,
    Vote,
    cast_vote,
    compute_vote_weights,
    intersects_every_quorum,
    list_voters,
    merge_votes,
)
from polefuse.constants import SECOND_NS
from polefuse.durability import sync_directory
from polefuse.errors import InputError
from polefuse.logs import log_error, log_info, log_warning
from polefuse.server.configuration.forks import AccessForks
from polefuse.server.configuration.vote import (
    UNKNOWN_VOTE,
    HostVote,
    save_host_record,
    select_vote,
    update_host_vote,
)
from polefuse.server.disk.data_directory import DataDirectory
from polefuse.server.disk.disk_reserve import DiskReserve
from polefuse.storage.copy_detection import RESTORED_MARKER_NAME

_Stored = TypeVar("_Stored")

# The configuration and the vote, each with the temporary file that replaces it.
_RESERVED_COPY_COUNT: Final = 4
# A checkpoint of the vote log, which must be durable before expired history is deleted.
_RESERVED_BYTES_PER_REPLICA: Final = 2 << 20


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


class ConfigurationStore:
    """Starts from the newer of installed and the configuration that directory holds.

    Only a decided configuration is saved, so a file that was edited by hand never outlives the
    process that read it.

    Attributes:
        is_verified: False from a start with a damaged file, which may have held revocations, until
            another node or an administrator offers a configuration.
        has_lost_revisions: Whether a document in host_directory follows the one in use, as after
            the loss of directory. It is not adopted at once, since a restore may give it up.
        revocations: Those of every line of access lists, and those that were made without a round.
        enforced_access: The access list in use, restricted by revocations.
        added_sector_ids: The sectors that were added with this node as a member while it had
            host_directory. Its host records therefore show whether they have started.
        host_bundle_directory: The directory for the bundles that this copy needs.
    """

    def __init__(
        self, directory: Path, node: int, installed: Configuration, host_directory: Path
    ) -> None:
        self._node = node
        self._path = directory / "configuration.json"
        self._vote_path = directory / "configuration-vote.json"
        key = bytes(directory.absolute()) + f" {installed.site.compute_identity()} {node}".encode()
        self._host_path = host_directory / "votes" / hash_content(key)
        self._host_copy_path = host_directory / "configurations" / hash_content(key)
        self.host_bundle_directory = host_directory / "rollouts" / hash_content(key)
        copy = _load_optional_file(self._host_copy_path, StoredConfiguration)
        self._host_copy = copy.configuration if copy and copy.is_intact else None
        self._forks_path = host_directory / "forks" / hash_content(key)
        self._forks = _load_optional_file(self._forks_path, AccessForks) or AccessForks()
        self._saved_forks = self._forks
        self._saved_revocations = Revocations()
        self._added_path = host_directory / "added-sectors" / hash_content(key)
        self.added_sector_ids = _load_optional_file(self._added_path, frozenset[int]) or frozenset()
        self._saved_added_ids = self.added_sector_ids
        self._reserve = DiskReserve(directory)
        self._saved: Configuration | None = None
        self.configuration = installed
        stored = self._load_configuration(installed)
        self._stored_site = (stored or installed).site
        self.revocations = self._saved_revocations | self._forks.revocations
        self.is_verified = stored is not None or not self._path.exists()
        if stored:
            access = seal_released_revision(installed.access, stored.access, stored.site)
            self.configuration = Configuration(
                _choose_installed(stored.site, installed.site),
                _choose_installed(stored.access, access),
            )
            self.revocations |= extract_decided_revocations(
                stored.access, self.configuration.access
            )
        # It is kept if it is for another configuration, which the node may yet fetch again.
        self._vote = _load_vote(self._vote_path)
        # Versions up to 0.2.0, whose file has no checksum, wrote no vote before the first round.
        self._is_vote_unsaved = bool(stored and not self._saved) and not self._vote_path.exists()
        if self._is_vote_unsaved:
            self._vote = Vote("", lacks_earlier_votes=_is_copied_file(self._path))
        self._host_vote = _load_optional_file(self._host_path, HostVote) or HostVote()
        if stored and not self._saved and self._host_vote.vote == UNKNOWN_VOTE:
            # Those versions kept no vote in host_directory either.
            self._mark_host_vote(self._vote.lacks_earlier_votes)
        # A snapshot of the whole machine has rolled back both copies of the vote.
        if (directory / RESTORED_MARKER_NAME).exists() and self._host_vote.vote in (
            self._vote,
            Vote(""),
        ):
            self._mark_host_vote(lacks_earlier_votes=True)
        self._discarded_path = directory / "configuration-discarded.json"
        if copy and copy.checksum == _load_optional_file(self._discarded_path, str):
            self._host_copy, self._host_vote = None, HostVote(self._host_vote.vote)
        self._use_configuration(self.configuration)
        try:
            self.save_configuration()
        except OSError as error:
            # A node with a full disk must still start and serve reads.
            log_error("configuration_not_saved", error)

    def adopt_configuration(self, offered: Configuration) -> None:
        """Use the newer decided parts of offered. save_configuration must follow.

        Raise InputError if they conflict. A conflict of the sites does not delay a revocation.
        """
        require_same_site(self.configuration.site, offered.site)
        conflicts = []
        for part in ("access", "site"):
            try:
                candidate = replace(self.configuration, **{part: getattr(offered, part)})
                merged = merge_configurations(self.configuration, candidate)
            except InputError as error:
                conflicts.append(error)
                continue
            self.is_verified |= part == "access" and is_decided(offered.access)
            if merged != self.configuration:
                self.added_sector_ids |= self._list_added_sectors(merged.site)
                self.revocations |= extract_decided_revocations(
                    self.configuration.access, merged.access
                )
                self._use_configuration(merged)
        if conflicts:
            raise conflicts[0]

    def adopt_shared_configuration(self, offered: SharedConfiguration) -> None:
        """Merge the revocations of offered, which cannot conflict, and call adopt_configuration."""
        require_same_site(self.configuration.site, offered.site)
        if (revocations := self.revocations | offered.revocations) != self.revocations:
            self.revocations = revocations
            self._use_configuration(self.configuration)
        self.adopt_configuration(offered.configuration)

    def adopt_accepted_proposal(self, decided_checksums: set[str]) -> None:
        """Adopt the successor that this node has accepted, if it has one of decided_checksums."""
        vote = self.get_vote()
        successor = vote.accepted.successor if vote.accepted else None
        if successor and successor.compute_checksum() in decided_checksums:
            self.adopt_configuration(successor)

    def recover_lost_revisions(self) -> None:
        """Adopt the host's copy. Call this once the site is known to await no restore.

        Only voters learn that a restore has given up a revision, so other nodes discard the copy.
        If the copy gives up the site in use, a peer or a restore must choose the line: a sector
        that only this site has is confirmed even while all others await a restore.
        """
        if not self.has_lost_revisions:
            return
        site = self.configuration.site
        if not self._is_voter:
            self._discard_host_copy()
        elif not has_given_up(self._recovered.site, site.revision, site.lineage):
            self._use_configuration(self._recovered)

    def save_configuration(self) -> None:
        """Make the configuration in use durable, if it is not yet."""
        configuration = self.configuration
        if self._forks != self._saved_forks:
            save_host_record(self._forks_path, self._forks)
            self._saved_forks = self._forks
        if self.added_sector_ids != self._saved_added_ids:
            save_host_record(self._added_path, self.added_sector_ids)
            self._saved_added_ids = self.added_sector_ids
        has_new_revocations = self.revocations != self._saved_revocations
        if not self.is_verified or (configuration is self._saved and not has_new_revocations):
            return
        if self._is_vote_unsaved:
            self._replace_file(self._vote_path, self._vote)
            self._is_vote_unsaved = False
        if configuration.is_decided:
            stored = StoredConfiguration(
                self._node, configuration, format_version=2, revocations=self.revocations or None
            )
            stored = replace(stored, checksum=stored.compute_checksum())
            if configuration != self._host_copy and not self.has_lost_revisions:
                save_host_record(self._host_copy_path, stored)
                self._host_copy = configuration
            if configuration != self._saved or has_new_revocations:
                self._quarantine_given_up_replicas()
                self._replace_file(self._path, stored)
                self._stored_site = configuration.site
        self._saved, self._saved_revocations = configuration, self.revocations

    def get_lost_access_revision(self) -> int:
        """Return the access revision that recover_lost_revisions would adopt, or 0."""
        return self._recovered.access.revision if self.has_lost_revisions and self._is_voter else 0

    @property
    def is_placeholder(self) -> bool:
        """Whether the installed files stand in for a damaged configuration.json."""
        return not self.is_verified and (self._host_copy is None or self.has_lost_revisions)

    @property
    def _is_voter(self) -> bool:
        return any(node.id == self._node for node in list_voters(self.configuration.site))

    def get_vote(self) -> Vote:
        """Return this node's state in the round that follows the configuration in use."""
        return select_vote(self.configuration, self._checksum, self._vote, self._host_vote)

    def recover_vote(self, peer_votes: Mapping[int, Vote]) -> None:
        """Catch up with peer_votes, by node ID, if they show all that this node can have forgotten.

        The peers must have reported them since this node started.
        """
        own, weights = self.get_vote(), compute_vote_weights(self.configuration.site)
        if not own.lacks_earlier_votes or own.is_incomplete:
            return
        answers = {**peer_votes, self._node: own}
        votes = {
            node: vote
            for node in weights
            if (vote := answers.get(node.id))
            and vote.base_checksum == own.base_checksum
            and not vote.is_incomplete
        }
        if self.is_verified and intersects_every_quorum(weights, votes):
            self._save_vote(merge_votes(own, votes.values()), has_accepted=False)

    def record_vote(self, proposal: Proposal) -> Vote:
        """Return this node's durable answer to proposal."""
        current = self.get_vote()
        vote = cast_vote(self.configuration, current, proposal)
        if vote is not current:
            self.is_verified = True  # The proposer's base is the newest configuration it knows.
            self._save_vote(vote, has_accepted=proposal.successor is not None)
            # The proposer has had its promises, so it may give up the revisions after its base.
            if self.has_lost_revisions and proposal.successor not in (None, self._recovered):
                self._discard_host_copy()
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

    def _list_added_sectors(self, site: Site) -> set[int]:
        """Return the IDs of this node's sectors that are new in site, unless it is catching up."""
        current = self.configuration.site
        is_recovering = self.has_lost_revisions or self.get_vote().lacks_earlier_votes
        if is_recovering or site.revision != current.revision + 1:
            return set()
        own_ids = {sector.id for sector in site.sectors if self._node in sector.node_ids}
        return own_ids - {sector.id for sector in current.sectors}

    def _quarantine_given_up_replicas(self) -> None:
        """Replicas that only a given-up line has may have decided the restored frames again."""
        previous, site = self._stored_site, self.configuration.site
        if has_given_up(site, previous.revision, previous.lineage):
            for sector in self._list_hosted_sectors(previous) - self._list_hosted_sectors(site):
                DataDirectory(self._path.parent).quarantine_sector(sector)
                log_warning("replica_given_up", sector=sector)

    def _list_hosted_sectors(self, site: Site) -> set[int]:
        return {
            sector.id
            for sector in site.sectors
            if any(replica.node == self._node for replica in sector.replicas + sector.retiring)
        }

    def _mark_host_vote(self, lacks_earlier_votes: bool) -> None:
        vote = replace(self._host_vote.vote, lacks_earlier_votes=lacks_earlier_votes)
        self._host_vote = replace(self._host_vote, vote=vote)
        save_host_record(self._host_path, self._host_vote)

    def _save_vote(self, vote: Vote, *, has_accepted: bool) -> None:
        # The vote replaces that of the previous round, to which a restart must not return.
        self.save_configuration()
        self._replace_file(self._vote_path, vote)
        self._vote = vote
        self._host_vote = update_host_vote(self._host_vote, self.configuration, vote, has_accepted)
        save_host_record(self._host_path, self._host_vote)

    def _use_configuration(self, configuration: Configuration) -> None:
        self.configuration, self._checksum = configuration, configuration.compute_checksum()
        copy = self._host_copy or configuration
        # A revocation on a copy combines an older site with a later access list.
        self._recovered: Configuration = Configuration(
            _choose_descendant(configuration.site, copy.site),
            _choose_descendant(configuration.access, copy.access),
        )
        self.has_lost_revisions: bool = self._recovered != configuration
        if is_decided(access := configuration.access):
            self._forks = self._forks.record_access(access, self._recovered.access)
        for fork in self._forks.items:
            self.revocations |= fork.find_revocations(access)
        self._forks = replace(self._forks, revocations=self.revocations or None)
        self.enforced_access: AccessList = self.revocations.restrict_access(access)
        if self.enforced_access != access:
            log_info(
                "revocations_not_listed",
                tokens=[
                    item.name for item in access.tokens if item not in self.enforced_access.tokens
                ],
                poles=sorted(self.enforced_access.revoked_poles - access.revoked_poles),
            )

    def _discard_host_copy(self) -> None:
        try:
            self._host_copy_path.unlink(missing_ok=True)
            sync_directory(self._host_copy_path.parent)
        except OSError as error:
            log_error("host_record_not_saved", error)
            if copy := _load_optional_file(self._host_copy_path, StoredConfiguration):
                self._replace_file(self._discarded_path, copy.checksum)
        self._host_copy, self.has_lost_revisions = None, False

    def _load_configuration(self, installed: Configuration) -> Configuration | None:
        if (stored := _load_optional_file(self._path, StoredConfiguration)) is None:
            return None
        if not stored.is_intact:
            log_warning("configuration_unreadable", error=f"{self._path}: wrong checksum")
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
        self._saved = stored.configuration if stored.checksum else None
        self._saved_revocations |= stored.revocations
        return stored.configuration.seal_documents()

    def _replace_file(self, path: Path, value: Record | str) -> None:
        self._reserve.release_if_needed()
        replace_file(path, msgspec.json.encode(value).decode())


def _choose_descendant(current: Document, copy: Document) -> Document:
    return copy if supersedes_revision(copy, current) else current


def _choose_installed(stored: Document, installed: Document) -> Document:
    try:
        return choose_revision(stored, installed)
    except InputError as error:
        log_warning("site_edit_ignored", error=error, remedy="run `polefuse site apply`")
        return stored


def _is_copied_file(path: Path) -> bool:
    """Return whether path was created with an earlier modification time, as by `cp -a`."""
    status = path.stat()
    return status.st_mtime_ns + SECOND_NS < status.st_ctime_ns


def _load_vote(path: Path) -> Vote:
    if (vote := _load_optional_file(path, Vote)) is None:
        return UNKNOWN_VOTE
    return replace(vote, lacks_earlier_votes=vote.lacks_earlier_votes or _is_copied_file(path))


def _load_optional_file(path: Path, value_type: type[_Stored]) -> _Stored | None:
    if not path.exists():
        return None
    try:
        return read_file(path, msgspec.json.Decoder(value_type).decode)
    except InputError as error:
        # The other nodes hold the same configuration, and it is fetched from them.
        log_warning("configuration_unreadable", error=error)
        return None

"""Fetches decided outcomes from the cache, the local disk or a peer."""

import itertools
from collections.abc import Callable
from typing import NamedTuple

from polefuse.replication.clock.timeline import Timeline
from polefuse.replication.consensus.learner import Learner
from polefuse.replication.consensus.proofs import ProofExchange
from polefuse.replication.limits import MAX_PEER_READ_BYTES, MAX_PENDING_DISK_READS, READ_TIMEOUT_NS
from polefuse.replication.membership.group_view import Membership
from polefuse.replication.messages import HistoryReply, HistoryRequest
from polefuse.replication.outbox import Outbox
from polefuse.replication.recovery.fence import Fence
from polefuse.storage.limits import MAX_READ_BYTES, SEGMENT_FRAMES
from polefuse.storage.requests import ReadHistory, StorageCompletion
from polefuse.storage.values import LOST_OUTCOME, HistoryEntry

EntriesCallback = Callable[[list[HistoryEntry]], None]


class _PeerFetch(NamedTuple):
    start: int
    expiry_ns: int
    callback: EntriesCallback


class HistorySources:
    """A callback gets consecutive entries from the requested start, or none if they are absent."""

    def __init__(
        self,
        timeline: Timeline,
        membership: Membership,
        outbox: Outbox,
        fence: Fence,
        learner: Learner,
        proofs: ProofExchange,
        convert_outage: Callable[[bytes], bytes],
    ) -> None:
        self.corrupt_record_count = 0
        self.read_error: str | None = None  # of the latest read, or of a misplaced file
        self._timeline = timeline
        self._membership = membership
        self._outbox = outbox
        self._fence = fence
        self._learner = learner
        self._proofs = proofs
        self._convert_outage = convert_outage
        self._read_ids = itertools.count()
        self._disk_callbacks: dict[int, EntriesCallback] = {}
        self._peer_fetches: dict[int, _PeerFetch] = {}
        self._recovery_read_ids: set[int] = set()

    def fetch_entries(
        self,
        node: int,
        start: int,
        stop: int,
        callback: EntriesCallback,
        max_bytes: int = MAX_READ_BYTES,
        is_deferrable: bool = False,
        accepts_proof: bool = False,
    ) -> None:
        """Ask node for [start, stop). callback is not called if node does not answer.

        is_deferrable applies if node is this replica. With accepts_proof, the answer may be an
        outcome that no round has yet decided again after a restart, and must not be stored.
        """
        read_id = next(self._read_ids)
        has_capacity = len(self._disk_callbacks) < MAX_PENDING_DISK_READS
        if node != self._membership.node:
            expiry_ns = self._timeline.now.monotonic_ns + READ_TIMEOUT_NS
            self._peer_fetches[read_id] = _PeerFetch(start, expiry_ns, callback)
            max_bytes = min(max_bytes, MAX_PEER_READ_BYTES)
            message = HistoryRequest(read_id, start, stop, max_bytes, accepts_proof)
            self._outbox.send_message((node,), message, is_bulk=True)
        elif entries := (accepts_proof and self._read_proof(start)) or self._read_cache(
            start, stop, max_bytes
        ):
            callback(entries)
        elif accepts_proof and start in self._learner.unlisted and has_capacity:
            # The frame stays unknown, because the vote log may lack an epoch that it decided.
            self._recovery_read_ids.add(read_id)
            self._read_disk(ReadHistory(read_id, start, stop, max_bytes, is_deferrable), callback)
        elif self._is_on_disk(start) and has_capacity:
            self._read_disk(ReadHistory(read_id, start, stop, max_bytes, is_deferrable), callback)
        else:
            callback([])

    def recover_entries(self, start: int, stop: int, callback: EntriesCallback) -> None:
        """Search the local files for frames that the manifest lacks, one request at a time."""
        if not self._recovery_read_ids:
            read_id = next(self._read_ids)
            self._recovery_read_ids.add(read_id)
            self._read_disk(ReadHistory(read_id, start, stop), callback)

    def verify_segments(self, entries: list[HistoryEntry]) -> None:
        """Read the first stored frame in each segment of entries, whose write has failed.

        If the cause was a deleted file, its frames are then repaired without waiting for a scrub.
        """
        learner = self._learner
        for segment in sorted({entry.start // SEGMENT_FRAMES for entry in entries}):
            first_frame = max(segment * SEGMENT_FRAMES, learner.expiry_frame)
            for start, stop in learner.stored.list_ranges():
                frame = max(start, first_frame)
                if frame < min(stop, (segment + 1) * SEGMENT_FRAMES):
                    self._read_disk(
                        ReadHistory(next(self._read_ids), frame, frame + 1), lambda _: None
                    )

    def _read_disk(self, request: ReadHistory, callback: EntriesCallback) -> None:
        self._disk_callbacks[request.read_id] = callback
        self._outbox.effects.storage_requests.append(request)

    def complete_read(self, request: ReadHistory, completion: StorageCompletion) -> None:
        """Pass on what the disk returned. A stored frame that it lacks is corrupt."""
        self.read_error = completion.misplaced_file_error or completion.error
        was_stored = request.read_id not in self._recovery_read_ids
        self._recovery_read_ids.discard(request.read_id)
        is_absent = not completion.entries and completion.error is None
        if is_absent and was_stored and self._is_on_disk(request.start):
            self.corrupt_record_count += 1
            stored_stop = next(edge for edge in self._learner.stored.bounds if edge > request.start)
            stop = min(max(completion.damage_stop, request.start + 1), stored_stop)
            self._fence.cover_lost_frame(stop - 1)
            self._learner.discard_damaged_frames(request.start, stop)
        if was_stored:
            self._learner.track_lost_frames(completion.entries)
        else:
            self._record_service(completion.entries)
        self._disk_callbacks.pop(request.read_id)(completion.entries)

    def _record_service(self, entries: list[HistoryEntry]) -> None:
        """Count the recovered entries as served, since the manifest lacks that fact too."""
        epochs = self._membership.epochs
        # See Membership.get_outage_outcome.
        outages = {item.configuration.outage_outcome for item in epochs.items}
        outages.update(epochs.build_outage(item.configuration) for item in epochs.items)
        unserved = {LOST_OUTCOME, *outages, *map(self._convert_outage, filter(None, outages))}
        for entry in entries:
            if epochs.get_epoch(entry.start) and entry.outcome not in unserved:
                self._learner.service.frames.add_range(entry.start, entry.stop)

    def receive_request(self, node: int, message: HistoryRequest) -> None:
        """Answer a peer from local sources."""

        def send_reply(entries: list[HistoryEntry]) -> None:
            epochs = self._membership.epochs
            reply = HistoryReply(message.read_id, len(epochs.items), entries, epochs.checksum)
            self._outbox.send_message((node,), reply, is_bulk=True)

        self.fetch_entries(
            self._membership.node,
            message.start,
            message.stop,
            send_reply,
            message.max_bytes,
            accepts_proof=message.accepts_proof,
        )

    def receive_reply(self, _node: int, message: HistoryReply) -> None:
        """Pass on a peer's answer, unless it was meant for an earlier incarnation's request."""
        fetch = self._peer_fetches.get(message.read_id)
        if fetch is None or (message.entries and message.entries[0].start != fetch.start):
            return
        del self._peer_fetches[message.read_id]
        # An entry omits the epoch that its frame decided.
        epochs = self._membership.epochs
        is_current = message.epoch_count <= len(epochs.items)
        if message.epoch_checksum is not None:
            is_current = epochs.includes_epochs(message.epoch_checksum)
        fetch.callback(message.entries if is_current else [])

    def expire_fetches(self) -> None:
        """Discard the requests that peers did not answer."""
        now_ns = self._timeline.now.monotonic_ns
        self._peer_fetches = {
            key: fetch for key, fetch in self._peer_fetches.items() if now_ns < fetch.expiry_ns
        }

    def _is_on_disk(self, frame: int) -> bool:
        return frame >= self._learner.expiry_frame and frame in self._learner.stored

    def _read_proof(self, frame: int) -> list[HistoryEntry]:
        """Two restarted members are no quorum, but no round could give frame another outcome."""
        outcome = self._proofs.find_outcome(frame)
        return [] if outcome is None else [HistoryEntry(frame, frame + 1, outcome)]

    def _read_cache(self, start: int, stop: int, max_bytes: int) -> list[HistoryEntry]:
        entries = []
        for span in sorted(self._learner.list_cached_spans(start, stop), key=lambda s: s.start):
            if span.start <= start < min(span.stop, stop) and max_bytes > 0:
                if span.value.outcome == LOST_OUTCOME:
                    # The files can hold outcomes that no manifest listed when the loss was decided.
                    unlisted = self._learner.unlisted
                    if self._is_on_disk(start) or start in unlisted:
                        break
                    stop = min([stop, *(edge for edge in unlisted.bounds if edge > start)])
                entries.append(HistoryEntry(start, min(span.stop, stop), span.value.outcome))
                start = span.stop
                max_bytes -= len(span.value.outcome)
        return entries

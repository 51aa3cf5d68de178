"""The pole's side of the protocol, as a state machine without I/O."""

import functools
import heapq
from collections import Counter, deque
from typing import Final, NamedTuple

from polefuse.codec.bundle import ModelBundle
from polefuse.config.pole_file import PoleFile
from polefuse.constants import (
    DEADLINE_NS,
    FRAME_PERIOD_NS,
    LATEST_CLOSE_NS,
    MILLISECOND_NS,
    PLAN_LEAD_FRAMES,
)
from polefuse.planner.hints import skips_frame
from polefuse.pole.clock import ClockReading, PoleClock
from polefuse.pole.declaration import DeclarationSender
from polefuse.pole.encoder import EncoderOutput
from polefuse.pole.hello_schedule import HelloSchedule, SentHello
from polefuse.pole.images import PoleView, retain_pending_tokens, take_view
from polefuse.pole.site_revision import RevisionFilter
from polefuse.pole.upload_builder import Body, UploadBuilder
from polefuse.pole.views import EncoderFailure, ViewMonitor
from polefuse.wire.address_proof import NO_ADDRESS_PROOF, open_challenge
from polefuse.wire.body import EMPTY_BODY
from polefuse.wire.crypto import PoleKey, UploadCipher, tag_boot_id
from polefuse.wire.downlink import (
    GRANT_TYPE,
    GrantRecord,
    HelloReply,
    decode_grant_records,
    decode_hello_reply,
    open_downlink,
    parse_downlink_header,
)
from polefuse.wire.drops import DropReason
from polefuse.wire.field_of_view import RUN_ID_COUNT, seal_fragment
from polefuse.wire.grant import Grant, parse_grant
from polefuse.wire.hello import (
    BUNDLE_FINGERPRINT_BYTES,
    Hello,
    compute_bundle_tag,
    seal_hello,
)
from polefuse.wire.sizes import (
    DATAGRAM_OVERHEAD_BYTES,
    LONG_TAG_EXTRA_BYTES,
    LONG_UPLOAD_TAG_BYTES,
    MAX_DATA_DATAGRAMS,
    REPEAT_DELAY_NS,
    compute_extra_header_bytes,
)
from polefuse.wire.upload import REPEAT_ORDINAL, list_uploads, seal_upload, select_receiver
from polefuse.wire.view_code import FAULT_REPORT_PERIOD, TRUNCATED_FLAG, ViewState

# A grant is accepted only if it is within this many frames of the newest accepted grant.
_REPLAY_WINDOW_FRAMES: Final = 16
# The next window grant normally arrives before this many of a window's frames remain.
_WINDOW_REQUEST_FRAMES: Final = 2
# The receivers of a grant count as live for this long after its last frame.
_RECEIVERS_TIMEOUT_FRAMES: Final = 20
_RETAINED_VIEW_COUNT: Final = LATEST_CLOSE_NS // FRAME_PERIOD_NS + 1
# A grant waits this long after its frame's capture time for the encoder. A later view would often
# miss the frame's close, so it is sent with a later frame.
ENCODER_TIMEOUT_NS: Final = 50 * MILLISECOND_NS


class _Boot(NamedTuple):
    boot_id: int
    key: PoleKey
    upload_cipher: UploadCipher
    long_tag_cipher: UploadCipher


class _UnspentGrant(NamedTuple):
    boot: _Boot
    pole_row: int
    grant: Grant
    record: GrantRecord  # the one with the newest receivers


class PoleAgent:
    """Sends hellos, and spends each grant once on the view that is newest for its frame.

    boot_id must be a new, random, positive 63-bit number on every start. After each input, the
    caller calls poll_datagrams once the monotonic clock reaches get_deadline_ns().

    Attributes:
        replicas: The sector's replicas: those of the pole file until the service names others.
        bundles: Those that the pole has, by hash.
        bundle_hash: The one that it asks the service to name in its grants.
        accepted_hashes: By node, the bundles that its newest hello reply listed.
        reply_monotonic_ns: When the newest hello reply arrived, or else when the agent started.
        pose: The site's latitude, longitude and heading for the pole, once a reply has stated them.
        newest_granted_frame: 0 before the first grant.
        extra_header_bytes: See polefuse.wire.sizes. The caller updates it when a route changes.
    """

    def __init__(
        self, pole_file: PoleFile, bundle: ModelBundle, boot_id: int, now: ClockReading
    ) -> None:
        self.clock = PoleClock(now)
        self.replicas = pole_file.replicas
        self.extra_header_bytes = compute_extra_header_bytes(item.host for item in self.replicas)
        self.views = ViewMonitor(bundle)
        self.bundles: dict[str, ModelBundle] = {}
        self.bundle_hash = bundle.hash
        self.accepted_hashes: dict[int, tuple[str, ...]] = {}
        self.reply_monotonic_ns = now[0]
        self.pose: tuple[float, float, float] | None = None
        self.newest_granted_frame = 0
        self.drop_counts: Counter[DropReason] = Counter()
        self._pole, self._run_id = pole_file.pole, boot_id % RUN_ID_COUNT
        self._boots: deque[_Boot] = deque(maxlen=2)  # the newest first
        self._parse_grant = functools.lru_cache(1)(parse_grant)
        self._phase_ns = pole_file.phase_ms * MILLISECOND_NS
        self._builders: dict[int, UploadBuilder] = {}  # by bundle tag
        self._preferred_hashes: tuple[str, ...] = ()
        self._revisions = RevisionFilter()
        self._declarations = DeclarationSender(self._pole)
        self._receivers: tuple[int, ...] = ()  # of the newest grant that was spent
        self._long_tag_end_frame = 0
        self._address_proofs: dict[int, bytes] = {}  # by node
        self._granted_mask = 0  # bit i: newest_granted_frame - i has been granted
        self._unspent_grants: dict[int, _UnspentGrant] = {}
        self._ungranted_views: dict[int, PoleView] = {}  # by frame
        self._partial_upload_count = 0  # consecutive uploads with a sensor that cannot see
        self._truncated_sensors: set[int] = set()  # their newest uploaded image is truncated
        self._queue: list[tuple[int, int, int, bytes]] = []  # send time, expiry, node, datagram
        boot_frame = self._get_frame(self.clock.read_time_ns(now))
        self._hellos = HelloSchedule(self._pole, pole_file.hello_period, boot_frame)
        self._is_acknowledged = False  # the service has accepted a hello since the newest grant
        self._hello_deadline_ns = now[0]  # monotonic
        self.set_key(pole_file.key, boot_id)
        self.add_bundle(bundle)

    def set_key(self, secret: bytes, boot_id: int) -> None:
        """Start a boot under secret. The grants of the previous boot are still spent."""
        if not 0 < boot_id < 2**63:
            raise ValueError(f"boot_id must be a positive 63-bit number, got {boot_id}")
        boot_id += self._run_id - boot_id % RUN_ID_COUNT
        key, boot_id = PoleKey(secret), tag_boot_id(secret, boot_id)
        long_tag_cipher = key.derive_upload_cipher(boot_id, LONG_UPLOAD_TAG_BYTES)
        self._boots.appendleft(
            _Boot(boot_id, key, key.derive_upload_cipher(boot_id), long_tag_cipher)
        )
        self._hellos.request_hello()

    def add_bundle(self, bundle: ModelBundle) -> None:
        """Make bundle available. The pole switches to it once the service prefers it."""
        self.bundles[bundle.hash] = bundle
        self._builders[compute_bundle_tag(bundle.hash)] = UploadBuilder(bundle)
        self._select_bundle()

    def get_capture_ns(self, frame: int) -> int:
        """Return the time on the group clock at which frame is captured."""
        return frame * FRAME_PERIOD_NS + self._phase_ns

    def get_nearest_frame(self, now: ClockReading) -> int:
        """Return the frame whose capture time is closest to now."""
        return self._get_frame(self.clock.read_time_ns(now) + FRAME_PERIOD_NS // 2)

    def get_deadline_ns(self) -> int:
        """Return the monotonic time at which poll_datagrams is due."""
        deadline_ns, offset_ns = self._hello_deadline_ns, self.clock.offset_ns
        if self._queue:
            deadline_ns = min(deadline_ns, self._queue[0][0] - offset_ns)
        if self._unspent_grants:
            deadline_ns = min(deadline_ns, self._get_encoder_timeout_ns() - offset_ns)
        return deadline_ns

    def submit_frame(
        self, now: ClockReading, frame: int, output: EncoderOutput | EncoderFailure
    ) -> None:
        """Offer the encoder's output for frame. Its arrays have the shapes of the bundle."""
        time_ns = self.clock.read_time_ns(now)
        wall_error_ns = self.clock.wall_error_ns if self.clock.is_verified else None
        self.views.add_output(output, self.get_capture_ns(frame), wall_error_ns, time_ns)
        if not self.clock.is_verified:
            return  # the view could belong to another frame
        frame = max(frame, self._get_frame(time_ns - ENCODER_TIMEOUT_NS) + 1)
        if unspent := self._unspent_grants.pop(frame, None):
            self._queue_upload(time_ns, frame, self.views.newest, unspent)
            return
        self._ungranted_views[frame] = self.views.newest
        if len(self._ungranted_views) > _RETAINED_VIEW_COUNT:
            del self._ungranted_views[next(iter(self._ungranted_views))]

    def receive_datagram(self, now: ClockReading, datagram: bytes) -> int | None:
        """Handle a downlink datagram. An invalid one is dropped and counted.

        Return the ID of the answering node if datagram is the first reply to a hello.
        """
        if (header := parse_downlink_header(datagram)) is None:
            self._accept_challenge(datagram)
        elif (boot := self._find_boot(header.boot_id)) is None:
            self.drop_counts[DropReason.REPLAYED] += 1
        elif (body := open_downlink(boot.key, datagram, header)) is None:
            self.drop_counts[DropReason.UNAUTHENTICATED] += 1
        elif header.datagram_type == GRANT_TYPE:
            for record in decode_grant_records(body):
                self._accept_record(now, boot, header.pole_row, record)
        else:
            return self._accept_hello_reply(now, decode_hello_reply(body))
        return None

    def poll_datagrams(self, now: ClockReading) -> list[tuple[int, bytes]]:
        """Return the datagrams that are due, each after the ID of its destination node."""
        time_ns = self.clock.read_time_ns(now)
        while self._unspent_grants and self._get_encoder_timeout_ns() <= time_ns:
            unspent = self._unspent_grants.pop(frame := min(self._unspent_grants))
            if self.clock.is_verified:
                self._queue_upload(time_ns, frame, self.views.newest, unspent)
        datagrams = []
        while self._queue and self._queue[0][0] <= time_ns:
            _, expiry_ns, node, datagram = heapq.heappop(self._queue)
            if time_ns < expiry_ns:
                datagrams.append((node, datagram))
        if now[0] >= self._hello_deadline_ns:
            datagrams += self._poll_hello(time_ns)
        return datagrams

    def _get_frame(self, time_ns: int) -> int:
        return (time_ns - self._phase_ns) // FRAME_PERIOD_NS

    def _find_boot(self, boot_id: int) -> _Boot | None:
        return next((boot for boot in self._boots if boot.boot_id == boot_id), None)

    def _select_bundle(self) -> None:
        available = filter(self.bundles.__contains__, self._preferred_hashes)
        if (bundle_hash := next(available, self.bundle_hash)) != self.bundle_hash:
            self.bundle_hash = bundle_hash
            self.views.tracker.bundle = self.bundles[bundle_hash]
            self._hellos.request_hello()

    def _get_encoder_timeout_ns(self) -> int:
        """Return the group time at which the oldest unspent grant stops waiting for a view."""
        return self.get_capture_ns(min(self._unspent_grants)) + ENCODER_TIMEOUT_NS

    def _claim_frame(self, frame: int) -> bool:
        """Return whether frame is granted for the first time, and record it as granted.

        Accepting each frame once, whatever the clock does, is what makes upload nonces unique.
        """
        if frame > self.newest_granted_frame:
            shift = min(frame - self.newest_granted_frame, _REPLAY_WINDOW_FRAMES)
            self._granted_mask = (self._granted_mask << shift) % (1 << _REPLAY_WINDOW_FRAMES)
            self.newest_granted_frame = frame
        age = self.newest_granted_frame - frame
        if age >= _REPLAY_WINDOW_FRAMES or self._granted_mask >> age & 1:
            return False
        self._granted_mask |= 1 << age
        return True

    def _accept_record(
        self, now: ClockReading, boot: _Boot, pole_row: int, record: GrantRecord
    ) -> None:
        grants, time_ns = self._unspent_grants, self.clock.read_time_ns(now)
        # A shed frame, with the plan that it holds, may be decided one frame early.
        if not 0 <= record.receivers_frame - self._get_frame(time_ns) <= PLAN_LEAD_FRAMES + 1:
            self._hellos.request_hello()  # the group clock may have stepped
        for frame in record.frames:
            if self._claim_frame(frame):
                grants[frame] = _UnspentGrant(
                    boot, pole_row, self._parse_grant(record.body), record
                )
                self._is_acknowledged = False
            elif frame in grants and record.receivers_frame > grants[frame].record.receivers_frame:
                grants[frame] = grants[frame]._replace(record=record)
        for frame in [frame for frame in self._ungranted_views if frame in grants]:
            view, unspent = self._ungranted_views.pop(frame), grants.pop(frame)
            self._queue_upload(time_ns, frame, view, unspent)
        while len(grants) > _REPLAY_WINDOW_FRAMES:
            del grants[min(grants)]

    def _accept_challenge(self, datagram: bytes) -> None:
        boot = self._boots[0]
        if challenge := open_challenge(boot.key, boot.boot_id, datagram):
            self._address_proofs[challenge.node] = challenge.proof
        else:
            self.drop_counts[DropReason.MALFORMED] += 1

    def _accept_hello_reply(self, now: ClockReading, reply: HelloReply) -> int | None:
        self._long_tag_end_frame = max(self._long_tag_end_frame, reply.long_tag_end_frame)
        frame = reply.hello_frame
        sent = None if frame is None else self._hellos.take_hello(frame)
        if self._revisions.accept_reply(now[0], reply, sent):
            self.replicas, self._preferred_hashes = reply.replicas, reply.bundle_hashes
            self.pose = reply.pose or self.pose
            if reply.schedule:
                self._set_schedule(now, *reply.schedule)
        elif self._revisions.is_in_doubt:
            self._hellos.request_hello()
        self._select_bundle()
        if frame is None or sent is None:
            return None  # a copy or an announcement, whose time may be of any age
        self._declarations.record_reply(frame)
        self._is_acknowledged = self.clock.is_verified
        previous_time_ns = self.clock.read_time_ns(now)
        self.clock.add_round_trip(sent.monotonic_ns, reply.arrival_ns, reply.departure_ns, now[0])
        if abs(self.clock.read_time_ns(now) - previous_time_ns) > FRAME_PERIOD_NS // 4:
            self._ungranted_views.clear()
            self.views.discard_image()
            self._hello_deadline_ns, self._is_acknowledged = now[0], False
        self.accepted_hashes[sent.node], self.reply_monotonic_ns = reply.bundle_hashes, now[0]
        return sent.node

    def _set_schedule(self, now: ClockReading, phase_ms: int, hello_period: int) -> None:
        """Use the sector's phase_ms and hello_period instead of those of the key file."""
        phase_ns = phase_ms * MILLISECOND_NS
        if (phase_ns, hello_period) != (self._phase_ns, self._hellos.period):
            self._phase_ns, self._hellos.period = phase_ns, hello_period
            self._ungranted_views.clear()
            self.views.discard_image()
            self._hello_deadline_ns = now[0]

    def _poll_hello(self, time_ns: int) -> list[tuple[int, bytes]]:
        """Send the hello in the middle of its frame, where a clock error is least harmful."""
        frame = self._get_frame(time_ns)
        is_past_middle = time_ns >= self.get_capture_ns(frame) + FRAME_PERIOD_NS // 2
        next_slot = self._hellos.find_next_slot(frame + is_past_middle)
        next_time_ns = self.get_capture_ns(next_slot) + FRAME_PERIOD_NS // 2
        self._hello_deadline_ns = next_time_ns - self.clock.offset_ns
        is_verified = self.clock.is_verified
        is_attached = self._is_acknowledged or self.newest_granted_frame >= frame
        if not (is_past_middle and self._hellos.claim_slot(frame, is_verified, is_attached)):
            return []
        node = self._hellos.select_node(frame, self.replicas)
        if is_verified and (fragments := self._poll_fragment(frame, has_hello=node is not None)):
            return fragments
        if node is None:
            return []
        self._hellos.record_hello(frame, SentHello(node, time_ns - self.clock.offset_ns))
        self._declarations.record_hello()
        self._is_acknowledged = False
        fingerprint = bytes.fromhex(self.bundle_hash)[:BUNDLE_FINGERPRINT_BYTES]
        hello = Hello(
            self._pole,
            frame,
            self._boots[0].boot_id,
            fingerprint,
            is_verified,
            self._hellos.is_uploading(frame),
            self.extra_header_bytes > 0,
        )
        proof = self._address_proofs.get(node, NO_ADDRESS_PROOF)
        return [(node, seal_hello(self._boots[0].key, hello, node, proof))]

    def _poll_fragment(self, frame: int, has_hello: bool) -> list[tuple[int, bytes]]:
        self._declarations.set_fields(self.views.list_fields_of_view(), self.views.removal_count)
        nodes = [item.node for item in self.replicas]
        is_granted = frame - self.newest_granted_frame <= _RECEIVERS_TIMEOUT_FRAMES
        receivers = [node for node in self._receivers if is_granted and node in nodes]
        if (claimed := self._declarations.claim_slot(frame, has_hello, nodes, receivers)) is None:
            return []
        (node, fragment), boot = claimed, self._boots[0]
        return [(node, seal_fragment(boot.key, boot.boot_id, fragment))]

    def _spend_grant(
        self, builder: UploadBuilder, frame: int, source: PoleView, grant: Grant
    ) -> tuple[int, list[Body], bool]:
        """Return the view code and the bodies for frame, and whether they come from an image."""
        capture_ns = self.get_capture_ns(frame)
        images = source.list_unsent_images(capture_ns)
        # A second summary of one image would count each of its missed detections again.
        has_summary = any(image.is_pending is None for image in images.values())
        view_code, view = take_view(source, capture_ns)
        bodies = builder.build_bodies(frame, view, grant, has_summary)
        if view is not None:
            retain_pending_tokens(images, view, builder.selector.is_pending)
        for sensor, image in images.items():
            if image.is_truncated:
                self._truncated_sensors.add(sensor)
            elif sensor in self._truncated_sensors:  # the first image with the omitted objects
                self._truncated_sensors.remove(sensor)
                builder.selector.record_omission(frame)
        can_see = view_code & ~TRUNCATED_FLAG <= ViewState.NO_NEW_IMAGE
        is_overstated = self._declarations.is_overstated(self.views.list_fields_of_view(), frame)
        if can_see and (builder.selector.has_omitted_objects(frame) or is_overstated):
            view_code |= TRUNCATED_FLAG
        return view_code, bodies, view is not None

    def _build_bodies(
        self, builder: UploadBuilder, frame: int, source: PoleView, grant: Grant
    ) -> list[tuple[bytes, int]]:
        """Return each data body of the upload of frame, with its view code."""
        capture_ns = self.get_capture_ns(frame)
        is_partly_blind = len(source.sources) > 1 and source.is_partly_blind(capture_ns)
        is_report_due = is_partly_blind and not self._partial_upload_count % FAULT_REPORT_PERIOD
        self._partial_upload_count = is_partly_blind * (self._partial_upload_count + 1)
        if not is_report_due:
            view_code, bodies, _ = self._spend_grant(builder, frame, source, grant)
            return [(content, view_code + lag_steps) for content, lag_steps in bodies]
        report = EMPTY_BODY, ViewState.PARTLY_BLIND | TRUNCATED_FLAG
        report_bytes = DATAGRAM_OVERHEAD_BYTES + grant.extra_header_bytes + len(EMPTY_BODY)
        reduced_grant = grant._replace(byte_limit=grant.byte_limit - report_bytes)
        view_code, bodies, has_view = self._spend_grant(builder, frame, source, reduced_grant)
        if not (has_view and bodies):
            return [report] * len(builder.build_bodies(frame, None, grant))
        bodies = bodies[: MAX_DATA_DATAGRAMS - 1]
        return [*((content, view_code + lag_steps) for content, lag_steps in bodies), report]

    def _queue_upload(
        self, time_ns: int, frame: int, source: PoleView, unspent: _UnspentGrant
    ) -> None:
        boot, pole_row, grant, record = unspent
        self._receivers = record.receivers
        capture_ns = self.get_capture_ns(frame)
        if time_ns >= capture_ns + LATEST_CLOSE_NS or skips_frame(grant.hint, frame):
            return
        if (builder := self._builders.get(grant.bundle_tag)) is None:
            return
        if grant.replaces_hello and not self._hellos.mark_slot_used(frame):
            return  # the grant came after the hello
        if boot is not self._boots[0] or grant.bundle_tag != compute_bundle_tag(self.bundle_hash):
            self._hellos.request_hello()  # the planner has not learned of the change yet
        has_long_tag = frame < self._long_tag_end_frame
        cipher = boot.long_tag_cipher if has_long_tag else boot.upload_cipher
        extra_bytes = self.extra_header_bytes + has_long_tag * LONG_TAG_EXTRA_BYTES
        grant = grant._replace(extra_header_bytes=extra_bytes)
        if not (coded_bodies := self._build_bodies(builder, frame, source, grant)):
            return
        bodies, view_codes = zip(*coded_bodies, strict=True)
        lead_frames = min(record.frame_count, _WINDOW_REQUEST_FRAMES)
        needs_grant = self.newest_granted_frame < frame + lead_frames
        send_ns = max(time_ns, capture_ns + grant.send_offset_ns)
        for upload in list_uploads(pole_row, bodies, grant.protection):
            _, ordinal, _, _ = upload
            node = select_receiver(record.receivers, frame, pole_row, ordinal)
            self._hellos.upload_frames[node] = frame
            view_code = view_codes[0 if ordinal == REPEAT_ORDINAL else ordinal]
            datagram = seal_upload(cipher, frame, upload, node, needs_grant, view_code)
            due_ns = send_ns + (REPEAT_DELAY_NS if ordinal == REPEAT_ORDINAL else 0)
            heapq.heappush(self._queue, (due_ns, capture_ns + DEADLINE_NS, node, datagram))

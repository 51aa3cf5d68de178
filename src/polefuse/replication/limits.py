"""Timings and sizes of replication. journal/takeover-timing.md gives the measurements."""

from typing import Final

from polefuse.constants import (
    DEADLINE_NS,
    FIRST_TAKEOVER_NS,
    FRAME_PERIOD_NS,
    LATEST_CLOSE_NS,
    MILLISECOND_NS,
    PLAN_HORIZON_FRAMES,
    PLAN_LEAD_FRAMES,
    SECOND_NS,
    SECOND_TAKEOVER_NS,
)

NEVER_NS: Final = 2**62
MAX_FRAME: Final = 2**48

# An owner without a quorum also asks the third member after this timeout, or from this offset.
# The timeout counts from the input that closes the frame, so it includes fusion.
HEDGE_TIMEOUT_NS: Final = 35 * MILLISECOND_NS
HEDGE_OFFSET_NS: Final = FIRST_TAKEOVER_NS - 15 * MILLISECOND_NS
# Offsets from capture at which the first standby, the second and the owner start phase 1.
TAKEOVER_OFFSETS_NS: Final = (FIRST_TAKEOVER_NS, SECOND_TAKEOVER_NS, 240 * MILLISECOND_NS)
# Acceptors promise from this offset, which tolerates differences between group clock estimates.
EARLIEST_PROMISE_NS: Final = FIRST_TAKEOVER_NS - 15 * MILLISECOND_NS
# No vote precedes capture by more than this, which the fence's clock bound relies on.
EARLIEST_ACCEPT_NS: Final = -FRAME_PERIOD_NS
OWNER_RETRY_NS: Final = SECOND_TAKEOVER_NS - 5 * MILLISECOND_NS
# A frame this old gets the outage outcome: its plan could no longer be used.
LATEST_PROPOSAL_NS: Final = (PLAN_LEAD_FRAMES + 1) * FRAME_PERIOD_NS
# The newest frames are taken over one by one and streamed in order; older ones are repaired.
LIVE_FRAMES: Final = 8
assert LATEST_CLOSE_NS < EARLIEST_PROMISE_NS
assert TAKEOVER_OFFSETS_NS[-1] < DEADLINE_NS < LATEST_PROPOSAL_NS < LIVE_FRAMES * FRAME_PERIOD_NS

# A missed deadline marks the group as congested for this long.
CONGESTION_HOLD_NS: Final = SECOND_NS
# A congested group takes over only from an owner that has been silent this long.
OWNER_SILENCE_NS: Final = 250 * MILLISECOND_NS
CONGESTED_STAGGER_NS: Final = FRAME_PERIOD_NS

# A round repeats its request after this interval, which doubles each time. Links lose messages
# only while they are down, and a shorter interval multiplies the load of an overloaded group.
RETRANSMIT_INTERVAL_NS: Final = 400 * MILLISECOND_NS
# A replica does not preempt a peer's round that sent a request within this interval.
PROGRESS_TIMEOUT_NS: Final = 60 * MILLISECOND_NS
# A takeover also waits this long after the owner's Accept, since it would then need no fusion.
OWNER_COMMIT_TIMEOUT_NS: Final = 25 * MILLISECOND_NS
# A replica that was busy runs its timer before it has read the Commit that waits in its socket.
INPUT_DRAIN_NS: Final = MILLISECOND_NS
PREEMPTION_GRACE_NS: Final = 10 * MILLISECOND_NS
ROUND_TIMEOUT_NS: Final = 2 * SECOND_NS
# Each member waits this much longer than the previous one before it fills an outage.
OUTAGE_STAGGER_NS: Final = SECOND_NS
MAX_OUTAGE_ROUNDS: Final = 16

HEARTBEAT_INTERVAL_NS: Final = 450 * MILLISECOND_NS
# A ready replica's periodic work waits this much longer for a wake-up that it can share.
HEARTBEAT_SLACK_NS: Final = 150 * MILLISECOND_NS
STARTUP_HEARTBEAT_INTERVAL_NS: Final = FRAME_PERIOD_NS
# Members learn of a founding up to two heartbeats apart. The primary must choose the first frame,
# since a standby's round would start too late.
STANDBY_JOIN_DELAY_NS: Final = 3 * STARTUP_HEARTBEAT_INTERVAL_NS
PEER_TIMEOUT_NS: Final = SECOND_NS
# Assumed only by a replica that restarts and reaches one peer: see Fence.
CLOCK_ERROR_BOUND_NS: Final = SECOND_NS

# An epoch that is decided in frame f starts at f + EPOCH_LEAD_FRAMES.
EPOCH_LEAD_FRAMES: Final = 20
SEAL_RETRY_FRAMES: Final = 10
MIN_RETENTION_FRAMES: Final = 30
assert MIN_RETENTION_FRAMES > EPOCH_LEAD_FRAMES > LIVE_FRAMES + PLAN_HORIZON_FRAMES

CHECKPOINT_INTERVAL_NS: Final = 10 * SECOND_NS
# A checkpoint runs up to this much early if it can follow a history flush, when few votes remain.
CHECKPOINT_SLACK_NS: Final = 2 * SECOND_NS
DISK_RETRY_INTERVAL_NS: Final = SECOND_NS // 2
DISK_STALL_NS: Final = SECOND_NS
# These bound the memory that a stalled disk can hold.
MAX_PENDING_VOTE_WRITES: Final = 64
MAX_UNSTORED_SPANS: Final = 512
MAX_PENDING_DISK_READS: Final = 1024

CACHED_FRAMES: Final = 32
# With the heartbeat interval, this bounds the unreadable frames while only two members have
# returned from a power failure of all three: 2 s.
HISTORY_FLUSH_INTERVAL_NS: Final = 1400 * MILLISECOND_NS
# Applies until a replica has stored the frames on which it may have lost votes.
RECOVERY_FLUSH_INTERVAL_NS: Final = SECOND_NS
SEGMENT_FRAMES: Final = 4096
MAX_READ_BYTES: Final = 256 * 1024
MAX_READ_ENTRIES: Final = 256
MAX_PEER_READ_BYTES: Final = 128 * 1024
# Copied history is written in batches of this size, since each write takes two fsyncs.
COPY_WRITE_BYTES: Final = 512 * 1024
# A read asks its next source after READ_HEDGE_NS, and fails after READ_TIMEOUT_NS.
READ_HEDGE_NS: Final = 100 * MILLISECOND_NS
READ_TIMEOUT_NS: Final = 2 * SECOND_NS
SCRUB_PAUSE_PER_FRAME_NS: Final = FRAME_PERIOD_NS // 2
MAX_SCRUB_FRAMES: Final = 80
MAX_SCRUB_BYTES: Final = 1024 * 1024

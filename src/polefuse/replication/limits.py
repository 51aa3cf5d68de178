"""Fixed intervals and sizes of replication. timing.py derives those of the frame path."""

from typing import Final

from polefuse.constants import (
    DEADLINE_NS,
    FRAME_PERIOD_NS,
    GRANT_WINDOW_FRAMES,
    MILLISECOND_NS,
    PLAN_LEAD_FRAMES,
    SECOND_NS,
)

NEVER_NS: Final = 2**62

# No vote precedes capture by more than this, which the fence's clock bound relies on.
EARLIEST_VOTE_NS: Final = -FRAME_PERIOD_NS
# A frame this old gets the outage outcome: its plan could no longer be used.
LATEST_PROPOSAL_NS: Final = (PLAN_LEAD_FRAMES + 1) * FRAME_PERIOD_NS
# The newest frames are taken over one by one and streamed in order; older ones are repaired.
LIVE_FRAMES: Final = 8
# Whatever has been measured, a round starts at this age, while the frame is still live.
LAST_TURN_NS: Final = (LIVE_FRAMES - 2) * FRAME_PERIOD_NS
# A replica that is waiting for a busy peer checks at this interval whether it has failed.
PEER_CHECK_INTERVAL_NS: Final = 20 * MILLISECOND_NS
assert DEADLINE_NS < LATEST_PROPOSAL_NS < LIVE_FRAMES * FRAME_PERIOD_NS

# A round repeats its request after this interval, which doubles each time. Links lose messages
# only while they are down, and a shorter interval multiplies the load of an overloaded group.
RETRANSMIT_INTERVAL_NS: Final = 400 * MILLISECOND_NS
PREEMPTION_GRACE_NS: Final = 10 * MILLISECOND_NS
ROUND_TIMEOUT_NS: Final = 2 * SECOND_NS

HEARTBEAT_INTERVAL_NS: Final = 450 * MILLISECOND_NS
# A ready replica's periodic work waits this much longer for a wake-up that it can share.
HEARTBEAT_SLACK_NS: Final = 150 * MILLISECOND_NS
STARTUP_HEARTBEAT_INTERVAL_NS: Final = FRAME_PERIOD_NS
PEER_TIMEOUT_NS: Final = SECOND_NS
# Assumed only by a replica that restarts and reaches one peer: see Fence.
CLOCK_ERROR_BOUND_NS: Final = SECOND_NS

# The window grants in the plan of frame g start by g + WINDOW_LEAD_FRAMES, so that uploads outlast
# a stalled commit: see journal/stalled-commits.md.
WINDOW_LEAD_FRAMES: Final = 4
# The value of frame f holds grants up to f + GRANT_HORIZON_FRAMES.
GRANT_HORIZON_FRAMES: Final = PLAN_LEAD_FRAMES + WINDOW_LEAD_FRAMES + GRANT_WINDOW_FRAMES - 1
# The value of frame f names an owner, whose plan extends to f + PLAN_SCOPE_FRAMES.
PLAN_SCOPE_FRAMES: Final = PLAN_LEAD_FRAMES + GRANT_HORIZON_FRAMES
# An epoch that is decided in frame f starts at f + EPOCH_LEAD_FRAMES.
EPOCH_LEAD_FRAMES: Final = 20
# After a decided frame, grants and announced centres rely on its epochs for this many frames.
EPOCH_HORIZON_FRAMES: Final = EPOCH_LEAD_FRAMES - LIVE_FRAMES
SEAL_RETRY_FRAMES: Final = 10
# After late seals, the sealed frame is up to this many frames after the newest owned one.
MAX_SEAL_LEAD_FRAMES: Final = 2 * ROUND_TIMEOUT_NS // FRAME_PERIOD_NS
MIN_RETENTION_FRAMES: Final = 30
assert MIN_RETENTION_FRAMES > EPOCH_LEAD_FRAMES and EPOCH_HORIZON_FRAMES >= GRANT_HORIZON_FRAMES
# A sealed frame has had its last turn before any vote depends on its epoch.
assert (EPOCH_LEAD_FRAMES - PLAN_SCOPE_FRAMES) * FRAME_PERIOD_NS >= LAST_TURN_NS

CHECKPOINT_INTERVAL_NS: Final = 10 * SECOND_NS
# History is written this long before a checkpoint is due, which then follows with few votes.
CHECKPOINT_SLACK_NS: Final = 2 * SECOND_NS
DISK_RETRY_INTERVAL_NS: Final = SECOND_NS // 2
DISK_STALL_NS: Final = SECOND_NS
# These bound the memory that a stalled disk can hold.
MAX_PENDING_VOTE_WRITES: Final = 64
MAX_UNSTORED_SPANS: Final = 512
MAX_PENDING_DISK_READS: Final = 1024

CACHED_FRAMES: Final = 32
# History is written before each checkpoint, or at this interval while a recovery waits for it.
RECOVERY_FLUSH_INTERVAL_NS: Final = SECOND_NS
# Or at this interval, for results that the vote log lacks. A backup then lacks at most 3 s.
UNLOGGED_FLUSH_INTERVAL_NS: Final = 1500 * MILLISECOND_NS
MAX_UNSAVED_FRAMES: Final = 3 * SECOND_NS // FRAME_PERIOD_NS
MAX_PEER_READ_BYTES: Final = 128 * 1024
# Copied history is written in batches of this size, since each write takes two fsyncs.
COPY_WRITE_BYTES: Final = 512 * 1024
# A read asks its next source after READ_HEDGE_NS, and fails after READ_TIMEOUT_NS.
READ_HEDGE_NS: Final = 100 * MILLISECOND_NS
READ_TIMEOUT_NS: Final = 2 * SECOND_NS
# 64 frames a second, less the wait for periodic work, cover 30 days of history in about 5 days.
SCRUB_PAUSE_PER_FRAME_NS: Final = SECOND_NS // 64
# Each batch costs the worker several wake-ups, whatever its size.
MAX_SCRUB_FRAMES: Final = 1024
SEGMENT_RETRY_INTERVAL_NS: Final = 2 * SECOND_NS

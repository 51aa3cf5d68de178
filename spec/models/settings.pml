/*
 * An epoch that keeps the members, and that each of them learns at any time, or forgets with its
 * disk. Seals are left out, because joint rounds pass them.
 *
 * Every decided plan is granted, with the settings that its proposer used. The model checks that
 * all plans for one frame use the same settings, so that their grants fit one budget. Any accepted
 * value counts as granted, since a later round may adopt it.
 *
 * The distances are scaled down: the value of frame f names the owner of f + 1, and plans f + 1
 * and f + 2. A quorum votes in one step. Frames are numbered from 1, and the epoch begins at START.
 * All members know a second epoch at REPEAT, with the same revision or with LATER_REVISION.
 * With MOVES, B moves once between workers, and may lose its disk at that moment.
 */
#include "common.pml"

#define LEAD 1          /* PLAN_LEAD_FRAMES */
#define HORIZON 2       /* GRANT_HORIZON_FRAMES; the pause and the clock bound are at least as long */
#ifndef REPEAT
#define REPEAT 99
#endif
#define NONE 0
#define OLD 1
#define NEW 2
#ifndef LATER_REVISION
#define LATER_REVISION NEW
#endif
#define NO_FENCE 255

mtype = { /* safeguards */
    gate_on_next_owner, pause_after_late_epoch, pause_after_stale_value, pause_from_peers,
    pause_covers_fence, paused_owner, gate_on_own_frame, pause_after_ended_epoch,
    pause_covers_bound, bound_needs_epochs
};
mtype = { /* goals */ old_settings_after_new, new_settings_after_old };

typedef Replica {
    bool knows_epoch;
    byte highest_frame;
    byte paused_frame;
    byte fence_frame;
    byte exact_frame;
    byte inherited_frame = NO_FENCE;    /* VoteBound.frame */
    byte inherited_highest_frame;       /* VoteBound.highest_frame */
    bool is_epoch_inherited;            /* VoteBound.epoch_checksum */
    byte owned_frame
};

Replica replicas[3];
byte now = 1;
byte decided[FRAMES + 1];               /* the GATE of each value */
byte granted[FRAMES + HORIZON + 1];     /* the revision of the plans for each frame */
bool is_disk_lost, has_moved;

#define self replicas[node]
#define REVISION(replica, frame) \
    ((frame) >= REPEAT -> LATER_REVISION : (replica.knows_epoch && (frame) >= START -> NEW : OLD))
/* EpochList.get_revision and get_plan_revision, as one number */
#define GATE(replica, frame) (4 * REVISION(replica, frame) * HAS(gate_on_own_frame) \
    + REVISION(replica, (frame) + HORIZON + LEAD * HAS(gate_on_next_owner)))
/* Acceptor._admit_vote */
#define ADMITS(voter, frame) (GATE(replicas[voter], frame) == GATE(self, frame) \
    && (frame) > replicas[voter].paused_frame && (frame) <= now)
#define IS_UNFENCED(voter, frame) ((frame) > replicas[voter].fence_frame)

inline finish_step() { skip }

inline observe_frame(replica, frame) { replica.highest_frame = MAX(replica.highest_frame, frame) }

inline grant_plan(frame) {
    for (g : frame + LEAD .. frame + HORIZON) {
        b = REVISION(self, g);
        CHECK(grant_budget, granted[g] == NONE || granted[g] == b);
        REACH(old_settings_after_new, b == OLD && granted[START] == NEW && g > START);
        REACH(new_settings_after_old, b == NEW && granted[START] == OLD);
        granted[g] = (g >= START -> b : NONE)
    }
}

/* EpochLog.learn_epochs */
inline learn_epoch() {
    f = MAX(self.highest_frame, self.exact_frame * HAS(pause_covers_fence));
    f = MAX(f, self.inherited_highest_frame * HAS(pause_covers_bound));
    b = GATE(self, f);
    self.knows_epoch = true;
    if
    :: (f && HAS(pause_after_late_epoch)
        && (HAS(pause_after_ended_epoch) -> START <= f + HORIZON + LEAD : b != GATE(self, f))) ->
        self.paused_frame = MAX(self.paused_frame, f + HORIZON)
    :: else
    fi
}

proctype frame_actions(byte node, frame) {
    byte peer = (node + 1) % 3, third = (node + 2) % 3;
    do
    :: STEP(
        decided[frame] == NONE && ADMITS(node, frame) && ADMITS(peer, frame)
        && ((IS_UNFENCED(node, frame) && IS_UNFENCED(peer, frame)) || ADMITS(third, frame)) ->
        printf("%c and %c decide frame %d\n", NAME(node), NAME(peer), frame);
        if
        :: IS_UNFENCED(node, frame) && IS_UNFENCED(peer, frame)
        :: else -> observe_frame(replicas[third], frame)
        fi;
        observe_frame(self, frame);
        observe_frame(replicas[peer], frame);
        decided[frame] = GATE(self, frame);
        grant_plan(frame)
    )
    :: STEP(
        /* CommitReceiver._receive_span and EpochLog.observe_decision */
        decided[frame] != NONE && self.owned_frame == NONE && frame < FRAMES
        && (decided[frame] <= GATE(self, frame)) ->
        printf("%c learns frame %d, which names it as an owner\n", NAME(node), frame);
        observe_frame(self, frame);
        self.owned_frame = frame + LEAD;
        if
        :: decided[frame] != GATE(self, frame) && HAS(pause_after_stale_value) ->
            self.paused_frame = MAX(self.paused_frame, frame + HORIZON)
        :: else
        fi
    )
    :: STEP(
        /* Replica.propose_outcome */
        self.owned_frame == frame && decided[frame] == NONE
        && (frame > self.paused_frame || !HAS(paused_owner))
        && (ADMITS(node, frame) || ADMITS(peer, frame) || ADMITS(third, frame)) ->
        printf("one member accepts the proposal of the owner %c for frame %d\n", NAME(node), frame);
        observe_frame(self, frame);
        self.owned_frame = NONE;
        grant_plan(frame)
    )
    od
}

#define HAS_SAME_EPOCHS(other) (replicas[other].knows_epoch == self.knows_epoch)
#define INHERITED_BOUND \
    (self.knows_epoch || !self.is_epoch_inherited -> self.inherited_frame : NO_FENCE)
/* Summary.highest_frame */
#define REPORT(other) \
    MAX(replicas[other].highest_frame, replicas[other].paused_frame * HAS(pause_from_peers))

inline lose_disk() {
    is_disk_lost = true;
    self.knows_epoch = false;
    self.highest_frame = 0;
    self.paused_frame = 0
}

inline restart_replica() { self.owned_frame = 0; self.exact_frame = 0; self.fence_frame = NO_FENCE }

/* Fence.vote_bound. A move from a fence of 0 passes on 1, as 0 stands for no restart. */
inline move_replica() {
    has_moved = true;
    self.inherited_highest_frame = MAX(self.highest_frame, self.exact_frame);
    self.is_epoch_inherited = self.knows_epoch && HAS(bound_needs_epochs);
    self.inherited_frame = MAX(MAX(self.fence_frame, 1), MAX(self.highest_frame, self.paused_frame));
    restart_replica()
}

proctype member(byte node) {
    byte peer = (node + 1) % 3, third = (node + 2) % 3;
    do
    :: STEP(!self.knows_epoch -> printf("%c learns the epoch\n", NAME(node)); learn_epoch())
    :: STEP(
        node == B && !is_disk_lost ->
        printf("B restarts with an empty disk\n");
        self.inherited_frame = NO_FENCE;
        self.inherited_highest_frame = 0;
        self.is_epoch_inherited = false;
        lose_disk();
        restart_replica()
    )
#ifdef MOVES
    :: STEP(node == B && !has_moved -> printf("B moves between workers\n"); move_replica())
    :: STEP(
        node == B && !has_moved && !is_disk_lost ->
        printf("B moves between workers, and loses its disk\n");
        move_replica();
        lose_disk()
    )
#endif
    :: STEP(
        /* Fence.add_report */
        self.fence_frame == NO_FENCE && (HAS_SAME_EPOCHS(peer) || HAS_SAME_EPOCHS(third)) ->
        printf("%c sets its fence by one peer\n", NAME(node));
        self.fence_frame = MIN(now + HORIZON, INHERITED_BOUND)
    )
    :: STEP(
        self.fence_frame && !self.exact_frame && HAS_SAME_EPOCHS(peer) && HAS_SAME_EPOCHS(third) ->
        printf("%c sets its fence by both peers\n", NAME(node));
        self.exact_frame = MAX(REPORT(peer), REPORT(third));
        self.fence_frame = MIN(MIN(self.fence_frame, INHERITED_BOUND), self.exact_frame)
    )
    :: STEP(self.owned_frame != NONE -> self.owned_frame = NONE)
    :: STEP(node == A && now < FRAMES -> now++)
    od
}

init {
    byte node, frame;
    atomic {
        for (node : A .. C) {
            run member(node);
            for (frame : 1 .. FRAMES) { run frame_actions(node, frame) }
        }
    }
}

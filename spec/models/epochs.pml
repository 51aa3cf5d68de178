/*
 * An epoch change from the members {A, B, C} to {A, B, D}, with a lower budget. C is drained and
 * retires after the history handoff, or, with DESTRUCTION, may be destroyed at any time.
 *
 * register.pml shows that a register is safe if any two of its quorums share a replica that
 * remembers its vote. This model checks that condition across the change, for one tracked frame:
 * two rounds compete, and a replica votes in only one of them unless it loses its disk. Each of
 * the SEAL_FRAMES frames that may decide the epoch is an atomic register. With SEAL_FRAMES=0, the
 * epoch may be decided at any time.
 *
 * JOINT is a bit set of the rounds that, in the old epoch, ask for quorums of both lists of members.
 * Sealed members vote in them. To save states, no replica then learns the tracked frame, which would
 * only end its votes. With SECOND_DESTRUCTION, B may be destroyed after C.
 *
 * One disk may be emptied, which covers a stale disk, because all earlier messages stay
 * deliverable. Targets are left out: a replica may hold any.
 */
#include "common.pml"

/* The values of TRACKED, for an epoch that starts at frame e. */
#define OLD_FRAME 0     /* before e - PLAN_SCOPE_FRAMES */
#define PLAN_FRAME 1    /* before e, with the plan of a frame from e on */
#define NEW_FRAME 2     /* e */
#define NO_FRAME 3      /* only the seals are checked */

#ifndef JOINT
#define JOINT 0
#endif
#define NODES 4
#define NO_NODE NODES
#define NONE 0          /* rounds and seal frames are numbered from 1 */
#define WITHOUT_EPOCH 1
#define WITH_EPOCH 2
#define OLD_EPOCH 1     /* as a count of known epochs, and as a revision */
#define NEW_EPOCH 2
#define IN_FILES 1
#define IN_MANIFEST 2

mtype = { /* safeguards */
    seal, unanimous_seal, durable_seal, single_seal, seal_in_newest_epoch, no_seal_after_vote,
    epoch_match, conclusive_report, fence_covers_old_epochs, epochs_before_values,
    gate_on_planned_frame, implicit_vote_if_destroyed, retire_after_handoff,
    durable_manifest, unanimous_bootstrap, successor_votes, joint_quorum, second_destruction_bound
};
mtype = { /* goals */
    decision_by_new_member, decision_after_failed_change, implicit_vote_decision,
    disk_loss_after_handoff, joint_decision, lone_survivor_decision
};

typedef Replica {
    byte epoch_count;
    byte logged_epoch_count;
    byte sealed_frame;
    byte logged_sealed_frame;
    byte voted_round;           /* durable */
    byte history;               /* of the tracked frame: NONE, IN_FILES or IN_MANIFEST */
    bool has_seen_frame;        /* Group.highest_frame has reached the tracked frame */
    bool is_fenced;
    byte reporting_nodes        /* a bit set of the conclusive reports below the tracked frame */
};

typedef Round {
    byte proposer = NO_NODE;    /* NO_NODE unless the round is in progress */
    byte revision;              /* NONE until the round starts */
    bool is_joint;
    byte weights[NODES]
};

Replica replicas[NODES];
Round rounds[3];
byte sealing_nodes[SEAL_FRAMES + 1];    /* bit sets of the seals that the owners have counted */
byte seal_decisions[SEAL_FRAMES + 1];
byte storing_nodes;                     /* a bit set of the manifests that C has seen */
bool is_frame_votable, is_removed, is_destroyed, is_second_destroyed;
bool is_frame_uncertain;                /* once B is destroyed, because C may have voted too */

/* History variables, which only the properties and the fault assumption read. */
byte decided_round;
bool is_epoch_decided, is_old_plan_granted, is_disk_lost, is_handoff_complete;

#define self replicas[node]
#define round rounds[index]
#define OLD_MEMBERS (BIT(A) | BIT(B) | BIT(C))
#define NEW_MEMBERS (BIT(A) | BIT(B) | BIT(D))
#define MEMBERS(epoch) (epoch == NEW_EPOCH -> NEW_MEMBERS : OLD_MEMBERS)
#define VOTERS(epoch) (TRACKED == NEW_FRAME -> MEMBERS(epoch) : OLD_MEMBERS)
#define IS_RUNNING(node) ((node != C || !is_removed) && (node != B || !is_second_destroyed))
/* Reconfigurer.request_seal and Voters.is_quorum */
#define IMPLICIT_NODES (is_destroyed || !HAS(implicit_vote_if_destroyed) -> BIT(C) : 0)
#define IS_GATED (TRACKED == NEW_FRAME || (TRACKED == PLAN_FRAME && HAS(gate_on_planned_frame)))

/* A JOINT search ends where a round has failed, or where no round is joint. */
#define HAS_FAILED(i) (rounds[i].revision && rounds[i].proposer == NO_NODE && decided_round != i)
#define IS_SEARCHED (!JOINT \
    || ((rounds[1].is_joint || rounds[2].is_joint) && !HAS_FAILED(1) && !HAS_FAILED(2)))

inline finish_step() {
    CHECK(grant_budget, !(is_epoch_decided && is_old_plan_granted));
    CHECK(one_epoch, !(is_epoch_decided && TRACKED == NEW_FRAME
        && rounds[decided_round].revision == OLD_EPOCH && !rounds[decided_round].is_joint));
    count = is_disk_lost || (is_destroyed && !is_handoff_complete);
    count = count + is_second_destroyed;
    for (n : A .. D) {
        count = count + (replicas[n].voted_round == decided_round
            || replicas[n].history == IN_MANIFEST)
    };
    CHECK(saved_result, decided_round == NONE || count >= 2);
    /* State that can have no further effect is reset. */
    self.is_fenced = self.is_fenced || self.history != NONE;
    self.reporting_nodes = (self.is_fenced && !self.has_seen_frame -> self.reporting_nodes : 0)
}

inline sync_vote_log() {
    self.logged_epoch_count = self.epoch_count;
    self.logged_sealed_frame = (HAS(durable_seal) -> self.sealed_frame : NONE)
}

inline end_round(ended) {
    ended.proposer = NO_NODE;
    for (n : A .. D) { ended.weights[n] = 0 }
}

inline end_own_rounds() {
    for (b : 1 .. 2) {
        if
        :: rounds[b].proposer == node -> end_round(rounds[b])
        :: else
        fi
    }
}

inline restart_replica() {
    end_own_rounds();
    self.epoch_count = self.logged_epoch_count;
    self.sealed_frame = self.logged_sealed_frame;
    self.history = (self.history == IN_MANIFEST -> IN_MANIFEST : NONE);
    self.has_seen_frame = self.voted_round != NONE || self.history != NONE;
    self.is_fenced = true;
    self.reporting_nodes = 0
}

inline erase_disk() {
    self.logged_epoch_count = 0;
    self.logged_sealed_frame = NONE;
    self.voted_round = NONE;
    self.history = NONE;
    restart_replica()
}

/* Acceptor.receive_seal, Acceptor.get_sealed_frame and Reconfigurer.get_next_epoch */
proctype sealer(byte node, frame) provided (IS_SEARCHED) {
    do
    :: STEP(
        IS_RUNNING(node) && self.epoch_count > 0
        && (self.epoch_count == OLD_EPOCH || !HAS(seal_in_newest_epoch))
        && (!IS_GATED || !self.has_seen_frame || !HAS(no_seal_after_vote))
        && (self.sealed_frame == NONE || !HAS(single_seal)) ->
        printf("%c seals frame s%d\n", NAME(node), frame);
        self.sealed_frame = frame;
        sync_vote_log();
        sealing_nodes[frame] = (seal_decisions[frame] -> 0 : sealing_nodes[frame] | BIT(node))
    )
    :: STEP(
        self.sealed_frame == frame && seal_decisions[frame] != NONE
        && (seal_decisions[frame] == WITHOUT_EPOCH || !HAS(epochs_before_values)) ->
        printf("%c learns the outcome of frame s%d\n", NAME(node), frame);
        self.sealed_frame = NONE
    )
    :: STEP(
        node == A && seal_decisions[frame] == NONE ->
        printf("frame s%d is decided without an epoch\n", frame);
        seal_decisions[frame] = WITHOUT_EPOCH;
        sealing_nodes[frame] = 0
    )
    :: STEP(
        node == A && ((sealing_nodes[frame] | IMPLICIT_NODES) == OLD_MEMBERS
            || (!HAS(unanimous_seal) && HAS_TWO_NODES(sealing_nodes[frame]))) ->
        printf("frame s%d decides the new epoch\n", frame);
        CHECK(one_epoch, !is_epoch_decided);
        is_epoch_decided = true;
        seal_decisions[frame] = WITH_EPOCH;
        sealing_nodes[frame] = 0
    )
    od
}

inline announce_decision() {
    printf("round %d decides the tracked frame\n", index);
    CHECK(one_result, decided_round == NONE);
    decided_round = index;
    REACH(decision_by_new_member, round.weights[D] == UNFENCED_WEIGHT);
    REACH(decision_after_failed_change, seal_decisions[1] == WITHOUT_EPOCH
        && replicas[A].sealed_frame != NONE);
    REACH(implicit_vote_decision, is_destroyed && round.weights[A] == FENCED_WEIGHT
        && round.weights[B] == FENCED_WEIGHT && round.weights[C] == 0);
    REACH(joint_decision, round.is_joint && !round.weights[B] && replicas[A].sealed_frame != NONE
        && replicas[C].sealed_frame != NONE);
    REACH(lone_survivor_decision, is_second_destroyed && !round.weights[B] && !round.weights[C]);
    end_round(round)
}

#define IS_NEW_MEMBER_ASKED (round.is_joint && node == D)

proctype voter(byte node, index) provided (IS_SEARCHED) {
    do
    :: STEP(
        /* Proposer._start_round. The rounds are symmetric, so round 1 starts first. */
        IS_RUNNING(node) && round.revision == NONE && (index == 1 || rounds[1].revision != NONE)
        && self.epoch_count > 0 && (VOTERS(self.epoch_count) & BIT(node)) && !self.history ->
        printf("%c starts round %d with revision %d\n", NAME(node), index, self.epoch_count);
        round.proposer = node;
        round.revision = (TRACKED == OLD_FRAME -> OLD_EPOCH : self.epoch_count);
        round.is_joint = round.is_joint && round.revision == OLD_EPOCH;
        self.has_seen_frame = true
    )
    :: STEP(
        /* Acceptor._admit_vote and Proposer.receive_accepted */
        IS_RUNNING(node) && round.revision != NONE
        && ((VOTERS(round.revision) & BIT(node)) || (node == D && IMPLICIT_NODES)
            || IS_NEW_MEMBER_ASKED)
        && is_frame_votable && self.epoch_count > 0 && self.history == NONE
        && (self.voted_round == NONE || self.voted_round == index)
        && (!IS_GATED || self.epoch_count == round.revision || !HAS(epoch_match))
        && (!IS_GATED || self.sealed_frame == NONE || round.is_joint || !HAS(seal)) ->
        weight = (self.is_fenced || !((VOTERS(round.revision) & BIT(node)) || IS_NEW_MEMBER_ASKED)
            -> FENCED_WEIGHT : UNFENCED_WEIGHT);
        printf("%c votes in round %d with weight %d\n", NAME(node), index, weight);
        self.voted_round = index;
        self.has_seen_frame = true;
        sync_vote_log();
        round.weights[node] = (round.proposer == NO_NODE -> 0 : MAX(round.weights[node], weight));
        count = (!round.weights[C] && (VOTERS(round.revision) & IMPLICIT_NODES)
            && (round.weights[D] || !HAS(successor_votes))) * FENCED_WEIGHT;
        for (n : A .. D) { count = count + (VOTERS(round.revision) >> n & 1) * round.weights[n] };
        /* DiskLosses._is_earlier_destruction */
        count = count + (is_second_destroyed && !round.weights[B] && round.weights[D]
            && (!is_frame_uncertain || !HAS(second_destruction_bound))) * FENCED_WEIGHT;
        answer = !round.is_joint || !HAS(joint_quorum)
            || round.weights[A] + round.weights[B] + round.weights[D] >= QUORUM_WEIGHT;
        if
        :: count >= QUORUM_WEIGHT && answer
            && (!round.is_joint || round.weights[round.proposer]) -> announce_decision()
        :: else
        fi
    )
    od
}

/* Fence.add_report */
proctype reporter(byte node, peer) provided (IS_SEARCHED) {
    do
    :: STEP(
        IS_RUNNING(node) && IS_RUNNING(peer) && self.is_fenced && self.epoch_count > 0
        && !self.has_seen_frame && !replicas[peer].has_seen_frame
        && (MEMBERS(self.epoch_count) & BIT(peer))
        && (TRACKED == NEW_FRAME || self.epoch_count == OLD_EPOCH || !HAS(fence_covers_old_epochs))
        && (!HAS(conclusive_report) || (replicas[peer].epoch_count == self.epoch_count
            && (replicas[peer].sealed_frame == NONE || !is_frame_votable))) ->
        self.reporting_nodes = self.reporting_nodes | BIT(peer);
        self.is_fenced = is_frame_votable
            && self.reporting_nodes != (MEMBERS(self.epoch_count) & ~BIT(node));
        printf("%c reports to %c; fenced: %d\n", NAME(peer), NAME(node), self.is_fenced)
    )
    od
}

#define IS_EMPTY(node) (replicas[node].epoch_count == 0)

proctype member(byte node) provided (IS_SEARCHED) {
    do
    :: STEP(
        /* An Epochs message arrives, which may be an old one. */
        IS_RUNNING(node) && self.epoch_count < OLD_EPOCH + is_epoch_decided ->
        self.epoch_count++;
        printf("%c learns epoch %d\n", NAME(node), self.epoch_count);
        self.sealed_frame = NONE;
        self.reporting_nodes = 0
    )
    :: STEP(
        /* CommitReceiver.receive_decided. settings.pml checks the plans of late epochs. */
        !JOINT && IS_RUNNING(node) && decided_round != NONE && self.history == NONE
        && (self.epoch_count >= rounds[decided_round].revision || !HAS(epochs_before_values)) ->
        printf("%c learns the tracked frame\n", NAME(node));
        self.history = IN_FILES;
        self.has_seen_frame = true;
        end_own_rounds();
        is_old_plan_granted = is_old_plan_granted
            || (TRACKED == PLAN_FRAME && !rounds[decided_round].is_joint
                && rounds[decided_round].revision == OLD_EPOCH)
    )
    :: STEP(
        self.history == IN_FILES ->
        printf("%c logs its manifest\n", NAME(node));
        self.history = IN_MANIFEST;
        self.voted_round = NONE;
        sync_vote_log()
    )
    :: STEP(
        self.epoch_count != self.logged_epoch_count
        || self.sealed_frame != self.logged_sealed_frame ->
        printf("%c syncs its vote log\n", NAME(node));
        sync_vote_log()
    )
    :: STEP(
        node != C && !is_removed && self.epoch_count == NEW_EPOCH && !(storing_nodes & BIT(node))
        && self.history >= (HAS(durable_manifest) -> IN_MANIFEST : IN_FILES) ->
        printf("%c reports to C that it has stored the tracked frame\n", NAME(node));
        storing_nodes = storing_nodes | BIT(node)
    )
    :: STEP(
        IS_RUNNING(node) && MAY_RESTART ->
        printf("%c restarts\n", NAME(node));
        restart_replica()
    )
    :: STEP(
        IS_RUNNING(node) && !is_disk_lost && (!is_destroyed || is_handoff_complete)
        && !is_second_destroyed ->
        printf("%c restarts with an empty disk\n", NAME(node));
        is_disk_lost = true;
        erase_disk()
    )
    :: STEP(
        /* Reconfigurer.bootstrap_sector, with the new members as the target */
        node != C && IS_EMPTY(node)
        && IS_EMPTY(A) + IS_EMPTY(B) + IS_EMPTY(D) >= (HAS(unanimous_bootstrap) -> 3 : 2) ->
        printf("%c bootstraps the sector again\n", NAME(node));
        CHECK(one_epoch, false)
    )
    od
}

#define HAS_CAUGHT_UP(node) (replicas[node].logged_epoch_count == NEW_EPOCH \
    && (TRACKED == NEW_FRAME || replicas[node].history == IN_MANIFEST))

inline remove_node() { is_removed = true; storing_nodes = 0; erase_disk() }

proctype operator() provided (IS_SEARCHED) {
    byte node = C;
    do
    :: STEP(!is_frame_votable -> printf("the tracked frame is captured\n"); is_frame_votable = true)
    :: STEP(
        /* reconfiguration.is_retired */
        !is_removed && self.epoch_count == NEW_EPOCH
        && (storing_nodes == NEW_MEMBERS || !HAS(retire_after_handoff)) ->
        printf("C retires, and its data is deleted\n");
        remove_node();
        is_handoff_complete = true
    )
#if SEAL_FRAMES == 0
    :: STEP(!is_epoch_decided -> printf("the new epoch is decided\n"); is_epoch_decided = true)
#endif
#ifdef DESTRUCTION
    :: STEP(
        !is_removed && !is_disk_lost ->
        printf("C is destroyed\n");
        is_destroyed = true;
#ifdef SECOND_DESTRUCTION
        is_frame_uncertain = is_frame_votable;
#endif
        remove_node()
    )
    :: STEP(
        is_destroyed && !is_handoff_complete && HAS_CAUGHT_UP(D) ->
        printf("the replacement of C is complete, and the older rounds have timed out\n");
        for (b : 1 .. 2) { end_round(rounds[b]) };
        is_handoff_complete = true
    )
#endif
#ifdef SECOND_DESTRUCTION
    :: STEP(
        is_destroyed && !is_second_destroyed && !is_disk_lost ->
        printf("B is destroyed\n");
        is_second_destroyed = true;
        node = B; erase_disk(); node = C
    )
#endif
    :: STEP(is_handoff_complete && is_disk_lost -> REACH(disk_loss_after_handoff, true))
    od
}

init {
    byte node, index;
    atomic {
        for (index : 1 .. 2) { round.is_joint = (JOINT & index) != 0 };
        run operator();
        for (node : A .. D) {
            self.epoch_count = (node == D -> 0 : OLD_EPOCH);
            self.logged_epoch_count = self.epoch_count;
            self.is_fenced = node == D;
            run member(node);
            if
            :: TRACKED == NEW_FRAME || (TRACKED != NO_FRAME && node != D) ->
                for (index : 1 .. 2) { run voter(node, index) };
                for (index : 1 .. NODES - 1) { run reporter(node, (node + index) % NODES) }
            :: TRACKED < NEW_FRAME && node == D -> for (index : 1 .. 2) { run voter(node, index) }
            :: else
            fi
        };
#if SEAL_FRAMES > 0
        for (node : A .. C) {
            for (index : 1 .. SEAL_FRAMES) { run sealer(node, index) }
        }
#endif
    }
}

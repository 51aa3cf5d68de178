/*
 * The bootstrap of a sector while its site file changes from the members {A, B, C} to {A, B, D}.
 * Both revisions may be bootstrapped, because a report of an empty disk can be old. At most one of them
 * may ever decide a frame. With TWO_NEW_MEMBERS, the second revision has the members {A, D, E} and
 * no permit, because the bootstrap command has ended.
 *
 * Every message stays deliverable for ever, and all votes of an epoch count towards one round.
 * A replica may hold either target at any time. One disk may be emptied.
 */
#include "common.pml"

#ifdef TWO_NEW_MEMBERS
#define NODES 5
#define NEW_MEMBERS (BIT(A) | BIT(D) | BIT(D + 1))
#define HAS_PERMIT(epoch) (epoch == OLD_EPOCH || !HAS(declared_bootstrap))
#else
#define NODES 4
#define NEW_MEMBERS (BIT(A) | BIT(B) | BIT(D))
#define HAS_PERMIT(epoch) true
#endif
#define NO_EPOCH 0
#define OLD_EPOCH 1
#define NEW_EPOCH 2

mtype = { /* safeguards */
    unanimous_first_decision, vote_pins_bootstrap, fence_pins_bootstrap, first_value_same_epochs,
    declared_bootstrap
};
mtype = { /* goals */ old_bootstrap_wins, new_bootstrap_wins };

typedef Replica {
    byte epoch;
    byte logged_epoch;
    bool has_voted;             /* durable */
    bool has_decision;
    bool has_fence
};

/* Bit sets of nodes, and the messages that those nodes have sent while they held the epoch. */
typedef Bootstrap {
    byte holding_nodes;
    byte voting_nodes;
    byte unfenced_voting_nodes;
    bool is_decision_reported;
    bool is_decided
};

Replica replicas[NODES];
Bootstrap bootstraps[NEW_EPOCH + 1];
bool is_disk_lost;

#define self replicas[node]
#define own bootstraps[self.epoch]
#define OTHER_EPOCH (self.epoch == OLD_EPOCH -> NEW_EPOCH : OLD_EPOCH)
#define other bootstraps[OTHER_EPOCH]
#define MEMBERS(epoch) (epoch == NEW_EPOCH -> NEW_MEMBERS : BIT(A) | BIT(B) | BIT(C))
/* Reconfigurer.is_first_epoch_pinned */
#define IS_PINNED (self.has_decision || (self.has_voted && HAS(vote_pins_bootstrap)) \
    || (self.has_fence && HAS(fence_pins_bootstrap)))

inline finish_step() {
    own.holding_nodes = (self.epoch == NO_EPOCH -> 0 : own.holding_nodes | BIT(node));
    own.is_decision_reported = own.is_decision_reported || self.has_decision;
    CHECK(one_epoch, !(bootstraps[OLD_EPOCH].is_decided && bootstraps[NEW_EPOCH].is_decided))
}

inline restart_replica() {
    self.epoch = self.logged_epoch; self.has_decision = false; self.has_fence = false
}

/* Reconfigurer.bootstrap_sector. The other members reported that they were empty at the start. */
proctype founder(byte node, target) {
    do
    :: STEP(
        self.epoch == NO_EPOCH
        && ((HAS_PERMIT(target) && (MEMBERS(target) & BIT(node)))
            || bootstraps[target].holding_nodes) ->
        printf("%c founds or learns epoch %d\n", NAME(node), target);
        self.epoch = target
    )
    od
}

proctype member(byte node) {
    do
    :: STEP(
        /* Reconfigurer.receive_epochs, whose further conditions serve only progress */
        self.epoch != NO_EPOCH && other.holding_nodes && !self.has_decision
        && (other.is_decision_reported || !IS_PINNED) ->
        self.epoch = OTHER_EPOCH;
        printf("%c changes to epoch %d\n", NAME(node), self.epoch)
    )
    :: STEP(
        self.epoch != NO_EPOCH && (MEMBERS(self.epoch) & BIT(node)) ->
        printf("%c votes in epoch %d; fenced: %d\n", NAME(node), self.epoch, !self.has_fence);
        self.has_voted = true;
        self.logged_epoch = self.epoch;
        own.voting_nodes = own.voting_nodes | BIT(node);
        own.unfenced_voting_nodes = own.unfenced_voting_nodes | (self.has_fence << node);
        own.is_decided = own.voting_nodes == MEMBERS(self.epoch)
            || HAS_TWO_NODES(own.unfenced_voting_nodes);
        REACH(old_bootstrap_wins, self.epoch == OLD_EPOCH && own.is_decided && other.voting_nodes);
        REACH(new_bootstrap_wins, self.epoch == NEW_EPOCH && own.is_decided && other.voting_nodes)
    )
    :: STEP(
        /* CommitReceiver.receive_decided */
        self.epoch != NO_EPOCH && !self.has_decision
        && (own.is_decided || (other.is_decided && !HAS(first_value_same_epochs))) ->
        printf("%c learns a decision\n", NAME(node));
        self.has_decision = true
    )
    :: STEP(
        /* Heartbeats.receive_heartbeat and Fence.add_report */
        !self.has_fence && (own.holding_nodes & MEMBERS(self.epoch) & ~BIT(node))
        && (own.is_decision_reported || !HAS(unanimous_first_decision)) ->
        printf("%c learns its fence\n", NAME(node));
        self.has_fence = true
    )
    :: STEP(
        self.logged_epoch != self.epoch ->
        printf("%c syncs its vote log\n", NAME(node));
        self.logged_epoch = self.epoch
    )
    :: STEP(
        self.epoch != NO_EPOCH ->
        printf("%c restarts\n", NAME(node));
        restart_replica()
    )
    :: STEP(
        !is_disk_lost ->
        printf("%c restarts with an empty disk\n", NAME(node));
        is_disk_lost = true;
        self.logged_epoch = NO_EPOCH;
        self.has_voted = false;
        restart_replica()
    )
    od
}

init {
    byte node;
    atomic {
        for (node : A .. NODES - 1) {
            run member(node); run founder(node, OLD_EPOCH); run founder(node, NEW_EPOCH)
        }
    }
}

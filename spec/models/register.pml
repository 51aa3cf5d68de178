/*
 * The registers of FRAMES frames on three replicas, with restarts, fences, history and expiry.
 *
 * Network: a request stays deliverable for ever, which covers loss, duplication and reordering.
 * A Promise is counted at once or lost; its delay equals a delayed start of phase 2. A delayed or
 * lost Accepted equals a decision that the replicas learn later or never.
 *
 * Bounds: FRAMES, and BALLOTS ballots that any replica may start in any order. LOSSES data
 * losses, one disk at a time. Other restarts are unlimited unless RESTARTS is set.
 * With SHARED_VOTES, any replica may also count votes that have been in the network for any time.
 * With MOVES, any restart may pass on its vote bound, whatever happens to the disk.
 * UNSYNCED, HISTORY, CACHE, CORRUPTION and EXPIRY add steps. With BIT_ROT, any number of history
 * records become corrupt besides the LOSSES, which exceeds the fault assumption.
 */
#include "common.pml"

#define NODES 3
#define OWNER A /* of ballot 0; the replicas are otherwise symmetric */
#define NO_NODE NODES
#define NO_VALUE 0

mtype = { /* safeguards */
    owner_incarnation, owner_proposes_once, incarnation_in_ballot, reject_lower_ballot,
    adopt_highest_ballot, sync_before_reply, fence, fenced_quorum, fresh_report, proposer_reports,
    clock_bound, no_early_vote, vote_retention, no_vote_after_decision, read_decided_only,
    grant_decided_only, range_weight, corrupt_frame_fence, no_vote_after_expiry,
    watermark_before_delete, round_timeout, commit_ballot, damaged_own_rounds_only,
    damaged_adopts_only, damaged_in_manifest, shared_vote_incarnation, shared_vote_unfenced,
    shared_vote_proposer, bound_covers_fence, bound_covers_votes
};
mtype = { /* goals */
    owner_decision, takeover_decision, adopted_decision, fenced_decision, exact_resume,
    one_peer_resume, disk_rebuilt, outage_fill, expired_frame_deleted, damaged_frame_restored,
    decision_without_proposer
};

typedef Vote { byte promised_ballot; byte accepted_ballot; byte accepted_value };

/* A field that ends in _stop is an exclusive upper bound on frames. */
typedef Replica {
    Vote votes[FRAMES];         /* Acceptor._votes */
    Vote logged[FRAMES];        /* the synced part of the vote log */
    byte cached[FRAMES];        /* Learner.cache */
    byte stored[FRAMES];        /* the history files, listed in a durable manifest */
    bool is_damaged[FRAMES];    /* Learner.damaged */
    byte highest_stop;          /* Group.highest_frame */
    byte restart_stop;          /* Fence._restart_frame */
    byte corrupt_stop;          /* Fence._corrupt_frame */
    byte reported_stop[NODES] = FRAMES; /* Fence._reports; FRAMES without a report */
    byte expiry_stop;           /* Learner.expiry_frame */
    byte logged_expiry_stop
};

typedef Proposal {
    byte adopted_ballot;        /* of the highest AcceptRecord in the counted promises */
    byte adopted_value;
    byte sent_value;            /* of the Accept in the network */
    bool is_committed;          /* it has a quorum of votes; kept only with CACHE */
    bool postdates_decision;    /* a history variable; kept only with BIT_ROT */
    byte weights[NODES];
    /* With SHARED_VOTES, bit sets of nodes for the Accepted messages that other replicas count. */
    byte shared_nodes;          /* the voters */
    byte restarted_nodes;       /* those of them that have restarted since */
    byte informed_nodes[NODES]  /* by voter: the replicas that have heard a later incarnation */
};

typedef Round {
    byte proposer = NO_NODE;    /* NO_NODE unless the round is in progress */
    byte start;
    byte stop;                  /* 0 until the ballot is used */
    bool predates_repair;
    bool is_private;            /* only its proposer counts its votes */
    byte promise_weights[NODES];
    Proposal proposals[FRAMES]
};

Replica replicas[NODES];
Round rounds[BALLOTS];
byte votable_stop;              /* the frames that have reached EARLIEST_ACCEPT_NS */

/* History variables, which only the properties and the fault assumption read. */
byte decided[FRAMES];
byte expired_stop;
byte damaged_node = NO_NODE;    /* has lost data about the frames below damaged_stop */
byte damaged_stop;
byte loss_count;
bool is_moving;                 /* The next restart is a move between workers. */

#define self replicas[node]
#define round rounds[ballot]
#define proposal rounds[ballot].proposals[frame]
#define SUM(weights) (weights[A] + weights[B] + weights[C])
#define FENCE_STOP(node) MAX(replicas[node].restart_stop, replicas[node].corrupt_stop)
#define WEIGHT(frame) \
    (frame >= FENCE_STOP(node) || !HAS(fenced_quorum) -> UNFENCED_WEIGHT : FENCED_WEIGHT)
#define KNOWN_VALUE(frame) MAX(self.cached[frame], self.stored[frame])
#define IS_PREPARING (round.proposer != NO_NODE && !round.proposals[round.start].sent_value)
/* Acceptor._admit_vote */
#define ADMITS(frame) ( \
    (KNOWN_VALUE(frame) == NO_VALUE || !HAS(no_vote_after_decision)) \
    && (frame >= self.expiry_stop || !HAS(no_vote_after_expiry)) \
    && (ballot >= self.votes[frame].promised_ballot || !HAS(reject_lower_ballot)) \
    && (!self.is_damaged[frame] || round.proposer == node || !HAS(damaged_own_rounds_only)) \
    && (frame < votable_stop || !HAS(no_early_vote)))
/* Exact for ranges of up to two frames. */
#define ADMITS_PREPARE \
    (ballot > 0 && round.stop > 0 && ADMITS(round.start) && ADMITS(round.stop - 1))
#define ADMITS_ACCEPT (proposal.sent_value != NO_VALUE && ADMITS(frame))

/* What becomes of a vote. */
#define NOT_SYNCED 0
#define REPLY_LOST 1
#define REPLY_COUNTED 2

inline copy_vote(target, source) {
    target.promised_ballot = source.promised_ballot;
    target.accepted_ballot = source.accepted_ballot;
    target.accepted_value = source.accepted_value
}

inline clear_vote(target) {
    target.promised_ballot = 0; target.accepted_ballot = 0; target.accepted_value = NO_VALUE
}

#define CLEAR(by_node) by_node[A] = 0; by_node[B] = 0; by_node[C] = 0

inline end_round(ended) {
    ended.proposer = NO_NODE;
    ended.predates_repair = false;
    CLEAR(ended.promise_weights);
    for (g : 0 .. FRAMES - 1) {
        ended.proposals[g].adopted_ballot = 0;
        ended.proposals[g].adopted_value = NO_VALUE;
        CLEAR(ended.proposals[g].weights)
    }
}

/* What any replica would deliver, answer to a read, or grant in the current state. */
inline check_outputs(node, frame) {
    answer = KNOWN_VALUE(frame);
    CHECK(saved_result, answer == NO_VALUE || answer == decided[frame]);
    answer = (answer -> answer : self.votes[frame].accepted_value);
    answer = !answer || !decided[frame] || answer == decided[frame];
    CHECK(saved_result, HAS(read_decided_only) || answer);
    CHECK(single_grant, HAS(grant_decided_only) || answer)
}

inline check_saved_results() {
    for (f : 0 .. FRAMES - 1) {
        count = (f < damaged_stop);
        for (n : A .. C) {
            check_outputs(n, f);
            count = count + (replicas[n].stored[f] == decided[f]
                || replicas[n].logged[f].accepted_value == decided[f])
        };
        CHECK(saved_result, decided[f] == NO_VALUE || f < expired_stop || count >= 2)
    }
}

/* Another disk may fail once the damaged replica has stored the affected frames. */
inline detect_repair() {
    count = 0;
    for (f : self.logged_expiry_stop .. damaged_stop - 1) { count = count + !self.stored[f] };
    if
    :: damaged_node == node && damaged_stop > 0 && count == 0 ->
        printf("%c is repaired\n", NAME(node));
        REACH(disk_rebuilt, self.stored[0] != NO_VALUE);
        damaged_stop = 0
    :: else
    fi
}

inline finish_step() {
    for (b : 0 .. BALLOTS - 1) {
        rounds[b].predates_repair = (rounds[b].proposer != NO_NODE && loss_count < LOSSES
            && (rounds[b].predates_repair || damaged_stop > 0))
    };
    detect_repair();
#ifndef BIT_ROT
    check_saved_results();
#endif
    if /* Reports that can no longer lower the fence are dropped. */
    :: self.highest_stop >= self.restart_stop -> for (n : A .. C) { self.reported_stop[n] = FRAMES }
    :: else
    fi
}

#include "register_voting.pml"
#include "register_recovery.pml"

proctype clock() {
    byte node;
    do
    :: STEP(
        votable_stop < FRAMES ->
        printf("frame %d is captured\n", votable_stop);
        votable_stop++
    )
    od
}

init {
    byte node, ballot, frame;
    atomic {
        run clock();
        for (ballot : 1 .. BALLOTS - 1) { run takeover(ballot) };
        run owner();
        for (node : A .. C) {
            run recovery(node);
            for (frame : 0 .. FRAMES - 1) {
                run learner(node, frame);
                for (ballot : 0 .. BALLOTS - 1) { run voter(node, ballot, frame) }
            }
        }
    }
}

/*
 * One frame, while any number of machines restart with their disks, or return to snapshots that
 * nothing reveals. A process is a witness until its first restart.
 *
 * A round with ballot b has the proposer b % 3 and, if it is free to choose, the value b + 1.
 * Ballot 0 is the owner's. All messages stay deliverable. ROLLBACKS bounds the returns to snapshots.
 * With HELD_VOTES, a proposer that is a witness holds its vote in memory until a peer has voted.
 * With ANY_ORDER, it may. In both, a value is served only once two members have saved a proof, if
 * necessary in a repeated phase 2. With PROOF_EXCHANGE, a member may also copy another's proof.
 * With RECEIPTS, a peer's acceptance in memory also releases the held vote.
 * Every step is optional, which covers a failing disk.
 */
#include "common.pml"

#define NONE 0
#define LOST 15
#define ALL_NODES 7

mtype = { /* safeguards */
    two_witnesses, witnessed_ballots, promise_of_this_process, proposer_accepts_first,
    proven_values, fence_covers_start, proof_by_witness, two_proofs, shared_proof,
    proof_retention
};
mtype = { /* goals */ lost_after_rollback, value_of_one_disk };

/* Ballots are stored plus 1. ballots is a bit set: AcceptRecord.witnessed_ballots.
 * proof is the value of a record with has_proven_result. */
typedef Disk { byte promised; byte accepted; byte value; byte ballots; byte proof };

typedef Round {
    byte value;                 /* NONE during phase 1 */
    byte promised_nodes;
    byte current_nodes;         /* those of promised_nodes that have not restarted since */
    byte witness_nodes;
    byte voted_nodes;
    byte unfenced_nodes;
    bool is_witnessed;          /* Accept.is_witnessed */
    byte proof_nodes;           /* those that have answered with Accepted.is_proven */
    bool has_receipt;           /* Another witness has accepted it in memory. */
    bool has_ended;             /* Phase 1 has ended, or its proposer has restarted. */
    Disk promises[3]
};

Disk disks[3], snapshots[3];
Round rounds[BALLOTS];
Disk written[3];                /* of held_nodes, whose disks[] are only in memory */
byte held_nodes, restarted_nodes, snapshot_nodes, sender_nodes, rollback_count;
byte result;                    /* the value other than LOST that is decided or proven */
bool is_decided, is_lost;
bool is_delivered;              /* A replica has learned it from a round. */
bool is_shared;                 /* ProofExchange has made it readable. */

#define disk disks[node]
#define round rounds[ballot]
#define PROPOSER (ballot % 3)
#define IS_WITNESS(node) !(restarted_nodes & BIT(node))
#define IS_QUORUM(nodes, unfenced) (nodes == ALL_NODES || HAS_TWO_NODES(unfenced))
#define IS_UNFENCED(node) (IS_WITNESS(node) || !HAS(fence_covers_start))

#ifdef HELD_VOTES
#define MAY_HOLD (IS_WITNESS(node))
#define MUST_HOLD MAY_HOLD
#elif defined(ANY_ORDER)
#define MAY_HOLD (IS_WITNESS(node))
#define MUST_HOLD false
#else
#define MAY_HOLD false
#define MUST_HOLD false
#endif
#define IS_HELD (held_nodes & BIT(node))

inline copy_disk(to, from) {
    to.promised = from.promised;
    to.accepted = from.accepted;
    to.value = from.value;
    to.ballots = from.ballots;
    to.proof = from.proof
}

inline clear_disk(to) {
    to.promised = 0; to.accepted = 0; to.value = 0; to.ballots = 0; to.proof = NONE
}

/* State that can have no further effect is reset. */
inline finish_step() {
    for (b : 0 .. BALLOTS - 1) {
        if
        :: rounds[b].value != NONE || rounds[b].has_ended ->
            rounds[b].has_ended = true;
            rounds[b].promised_nodes = 0;
            rounds[b].witness_nodes = 0;
            for (n : A .. C) { clear_disk(rounds[b].promises[n]) }
        :: else
        fi;
        if
        :: rounds[b].has_ended && rounds[b].value == NONE ->
            rounds[b].current_nodes = 0; rounds[b].unfenced_nodes = 0
        :: else
        fi;
        if
        :: rounds[b].value != NONE && IS_QUORUM(rounds[b].voted_nodes, rounds[b].unfenced_nodes) ->
            rounds[b].voted_nodes = ALL_NODES; rounds[b].unfenced_nodes = 0
        :: else
        fi;
        rounds[b].current_nodes = rounds[b].current_nodes & restarted_nodes
    };
    CHECK(saved_result, rollback_count > 1 || !(is_delivered || is_shared)
        || disks[A].proof || disks[B].proof || disks[C].proof)
}

inline serve_value(served) {
    if
    :: served != LOST -> CHECK(one_result, result == NONE || result == served); result = served
    :: else
    fi
}

inline end_hold() {
    held_nodes = held_nodes & ~BIT(node);
    clear_disk(written[node])
}

inline restart_process() {
    if
    :: IS_HELD -> copy_disk(disk, written[node]); end_hold()
    :: else
    fi;
    restarted_nodes = restarted_nodes | BIT(node);
    for (b : 0 .. BALLOTS - 1) {
        rounds[b].current_nodes = rounds[b].current_nodes & ~BIT(node);
        rounds[b].has_ended = (rounds[b].has_ended
            || (b % 3 == node && (b == 0 || rounds[b].promised_nodes)))
    }
}

/* Acceptor.receive_accept */
#define MAY_ACCEPT (disk.promised <= ballot + 1 && (IS_WITNESS(node) \
    || (round.current_nodes & BIT(node)) || !HAS(promise_of_this_process)))

inline accept_in_memory() {
    if
    :: disk.value != round.value -> disk.ballots = 0; disk.proof = disk.proof * HAS(proof_retention)
    :: else
    fi;
    disk.promised = ballot + 1;
    disk.accepted = ballot + 1;
    disk.value = round.value;
    disk.ballots = disk.ballots | (BIT(ballot) * (IS_WITNESS(node) || !HAS(witnessed_ballots)))
}

/* The other witness of the ballot is its proposer, or the voter for which a held vote has waited. */
#define HAS_OTHER_WITNESS (node != PROPOSER -> round.is_witnessed \
    : IS_HELD && ((round.unfenced_nodes & ~BIT(node)) || round.has_receipt || !HAS(proof_by_witness)))

/* proofs.has_enough_proofs */
inline count_proof() {
#if defined(HELD_VOTES) || defined(ANY_ORDER)
    round.proof_nodes = round.proof_nodes | (BIT(node) * (disk.proof == round.value));
    if
    :: (round.value != LOST && IS_QUORUM(round.voted_nodes, round.unfenced_nodes)
        && (HAS_TWO_NODES(round.proof_nodes) || !HAS(two_proofs))) ->
        round.proof_nodes = ALL_NODES;
        is_delivered = true
    :: else
    fi;
#endif
    CHECK(saved_result, rollback_count > 1 || !(is_delivered && is_lost))
}

inline accept_value() {
    accept_in_memory();
    if
    :: round.value != LOST && HAS_OTHER_WITNESS && (IS_WITNESS(node) || !HAS(witnessed_ballots)) ->
        disk.proof = round.value;
        serve_value(disk.proof)
    :: else
    fi;
    end_hold();
    round.voted_nodes = round.voted_nodes | BIT(node);
    round.unfenced_nodes = round.unfenced_nodes | (BIT(node) * IS_UNFENCED(node));
    if
    :: IS_QUORUM(round.voted_nodes, round.unfenced_nodes) ->
        printf("ballot %d decides the value %d\n", ballot, round.value);
        serve_value(round.value);
        is_decided = is_decided || round.value != LOST;
        is_lost = is_lost || round.value == LOST;
        CHECK(saved_result, rollback_count || !(is_decided && is_lost))
    :: else
    fi;
    count_proof()
}

/* value_selection.select_values. f becomes the highest value, and g the highest other than LOST. */
inline select_value() {
    for (n : A .. C) {
        if
        :: round.promises[n].accepted > bound -> bound = round.promises[n].accepted;
            f = round.promises[n].value
        :: else
        fi;
        if
        :: round.promises[n].accepted > weight && round.promises[n].value != LOST ->
            weight = round.promises[n].accepted; g = round.promises[n].value
        :: else
        fi
    };
    for (n : A .. C) {
        if
        :: g != NONE && round.promises[n].value == g ->
            answer = answer || (count & round.promises[n].ballots);
            count = count | round.promises[n].ballots
        :: else
        fi
    };
    for (n : A .. C) {
        if
        :: round.promises[n].proof -> g = round.promises[n].proof; answer = true
        :: else
        fi
    };
    if
    :: answer && HAS(proven_values) -> round.value = g;
        REACH(value_of_one_disk, rollback_count == 2 && restarted_nodes == ALL_NODES && is_decided)
    :: else ->
        if
        :: ballot && !HAS_TWO_NODES(round.witness_nodes) && HAS(two_witnesses) -> round.value = LOST
        :: else -> round.value = (f -> f : ballot + 1)
        fi
    fi;
    printf("ballot %d proposes the value %d\n", ballot, round.value);
    REACH(lost_after_rollback, round.value == LOST && is_decided);
    round.unfenced_nodes = 0
}

#define MAY_PROPOSE (node == PROPOSER && !round.has_ended \
    && (ballot == 0 || IS_QUORUM(round.promised_nodes, round.unfenced_nodes)))

proctype voter(byte node, ballot) {
    do
    :: STEP(
        /* Acceptor.receive_prepare. A promise after phase 1 only refuses lower ballots. */
        ballot && disk.promised <= ballot + 1 ->
        printf("%c promises ballot %d\n", NAME(node), ballot);
        disk.promised = ballot + 1;
        written[node].promised = (IS_HELD -> ballot + 1 : 0);
        if
        :: !round.has_ended && !(round.promised_nodes & BIT(node)) ->
            copy_disk(round.promises[node], disk);
            round.promised_nodes = round.promised_nodes | BIT(node);
            round.current_nodes = round.current_nodes | BIT(node);
            round.witness_nodes = round.witness_nodes | (BIT(node) * IS_WITNESS(node));
            round.unfenced_nodes = round.unfenced_nodes | (BIT(node) * IS_UNFENCED(node))
        :: else
        fi
    )
    :: STEP(
        /* Proposer._start_round */
        MAY_PROPOSE && !MUST_HOLD -> select_value();
        round.is_witnessed = (MAY_ACCEPT && IS_WITNESS(node)) || !HAS(proposer_accepts_first);
        if
        :: MAY_ACCEPT -> accept_value()
        :: else
        fi
    )
    :: STEP(
        /* Acceptor.hold_vote */
        MAY_PROPOSE && MAY_HOLD -> select_value();
        round.is_witnessed = MAY_ACCEPT || !HAS(proposer_accepts_first);
        if
        :: MAY_ACCEPT ->
            if
            :: !IS_HELD -> copy_disk(written[node], disk); held_nodes = held_nodes | BIT(node)
            :: else
            fi;
            accept_in_memory()
        :: else
        fi
    )
    :: STEP(
        MAY_PROPOSE && MAY_RESTART; select_value();
        printf("%c loses power before its own vote is durable\n", NAME(node));
        round.is_witnessed = MAY_ACCEPT && IS_WITNESS(node);
        restart_process()
    )
    :: STEP(
        /* Proposer.receive_accepted releases a held vote once that completes a quorum. */
        round.value != NONE && MAY_ACCEPT && (node != PROPOSER || !MUST_HOLD
            || (IS_HELD && round.has_receipt) || (IS_HELD && IS_QUORUM((round.voted_nodes | BIT(node)),
                (round.unfenced_nodes | BIT(node))))) ->
        printf("%c accepts ballot %d\n", NAME(node), ballot);
        accept_value()
    )
#ifdef RECEIPTS
    :: STEP(
        /* Acceptor.receive_accept sends a Receipt before its write, which a restart can lose. */
        (round.is_witnessed && node != PROPOSER && MAY_ACCEPT && !round.has_receipt && !IS_HELD
        && IS_WITNESS(node)) ->
        printf("%c accepts ballot %d in memory\n", NAME(node), ballot);
        copy_disk(written[node], disk);
        held_nodes = held_nodes | BIT(node);
        accept_in_memory();
        round.has_receipt = true
    )
#endif
#if defined(HELD_VOTES) || defined(ANY_ORDER)
    :: STEP(
        /* Proposer._request_proofs */
        (round.voted_nodes == ALL_NODES && round.value != LOST && MAY_ACCEPT && !IS_HELD
        && !(round.proof_nodes & BIT(node))) ->
        printf("%c records that ballot %d has decided\n", NAME(node), ballot);
        accept_in_memory();
        disk.proof = round.value;
        count_proof()
    )
#endif
    od
}

proctype machine(byte node) {
    do
#ifdef PROOF_EXCHANGE
    :: STEP(
        /* ProofExchange. The sender may have been rolled back since it sent its proof. */
        disk.proof && !IS_HELD && !(sender_nodes & BIT(node)) ->
        printf("%c sends its proof\n", NAME(node));
        sender_nodes = sender_nodes | BIT(node);
        is_shared = is_shared || !HAS(shared_proof)
    )
    :: STEP(
        (sender_nodes & ~BIT(node)) && !IS_HELD ->
        printf("%c saves a peer's proof\n", NAME(node));
        disk.proof = result;
        is_shared = true
    )
#endif
    :: STEP(MAY_RESTART; printf("%c restarts\n", NAME(node)); restart_process())
    :: STEP(
        rollback_count < ROLLBACKS && !(snapshot_nodes & BIT(node))
        && rollback_count + (snapshot_nodes & 1) + (snapshot_nodes >> 1 & 1)
            + (snapshot_nodes >> 2) < ROLLBACKS ->
        printf("%c takes a snapshot\n", NAME(node));
        snapshot_nodes = snapshot_nodes | BIT(node);
        if
        :: IS_HELD -> copy_disk(snapshots[node], written[node])
        :: else -> copy_disk(snapshots[node], disk)
        fi
    )
    :: STEP(
        snapshot_nodes & BIT(node) ->
        printf("%c returns to its snapshot\n", NAME(node));
        rollback_count++;
        snapshot_nodes = snapshot_nodes & ~BIT(node);
        restart_process();
        copy_disk(disk, snapshots[node]);
        clear_disk(snapshots[node])
    )
    od
}

init {
    byte node, ballot;
    atomic {
        for (node : A .. C) {
            run machine(node);
            for (ballot : 0 .. BALLOTS - 1) { run voter(node, ballot) }
        }
    }
}

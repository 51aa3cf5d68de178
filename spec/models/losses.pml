/*
 * disk_losses.py: one frame's register while any number of disks are lost at once.
 *
 * Each node has a spare disk, which is empty or, with COPIES, an earlier copy. A node may restart
 * with the other disk, so an original can return after its replacement has voted. SWAPS bounds
 * those restarts in total, and each node has at most RUNS restarts of any kind.
 *
 * Without HOST_RECORDS, C keeps its disk and is the witness of each loss. With RESTORE, an
 * administrator may accept the losses on any node at any time. With SERIAL, the second ballot
 * starts only after the first has decided, which leaves room for more swaps.
 *
 * Time has two steps: a run that starts after the frame has become votable has a confirmation that
 * covers it, and an earlier run does not. A proposer judges each voter by the LossRecord in its
 * vote. Heartbeats only make further frames uncertain, and a learned value only blocks votes, so
 * neither appears in rounds. Requests stay deliverable for ever, as in register.pml.
 */
#include "common.pml"

#define NODES 3
#define NO_NODE NODES
#define NO_VALUE 0
#define LOST_VALUE 7
#define RUNS 2

mtype = { /* safeguards */
    uncertain_frames, replaced_disk, unconfirmed_fence, confirmation_held, confirmed_fence,
    host_record, restore_in_phase_1
};
mtype = { /* goals */
    decision_by_replacements, decision_after_return, restored_value, lost_value
};

typedef Disk {
    byte promised_ballot;
    byte accepted_ballot;
    byte accepted_value;
    byte unfenced_ballots;      /* a bit set; kept only with RESTORE */
    bool is_lost;               /* the frame is in LossRecord.lost_bounds */
    bool is_unconfirmed;
    bool is_replacement;        /* until DiskLosses.clear_repaired_losses */
    byte confirmations          /* a bit for each restart of each node */
};

typedef Run {
    byte index;                 /* 0 for the first run, which needs no confirmation */
    bool is_fenced;
    bool has_proposed;
    bool accepts_loss;
    byte clear_nodes;           /* whose reports do not cover the frame */
    byte holding_nodes          /* that have reported this run's confirmation */
};

typedef Round {
    byte proposer = NO_NODE;
    bool is_used;
    bool is_restoration;
    byte sent_value;
    byte voters;
    byte total_weight;
    byte adopted_ballot;
    byte adopted_value;
    byte unfenced_ballots;      /* of any promise */
    byte majority_value;        /* two promises accepted it unfenced at one ballot */
    byte lost_voters;
    byte voter_confirmations    /* each voter's newest own one */
};

Disk disks[NODES], spares[NODES];
Disk swapped, no_disk;
Run runs[NODES];
Round rounds[BALLOTS];
bool is_votable, is_settled;
byte covering;                  /* the confirmations whose stop is above the frame */
byte decided, swap_count;

#define disk disks[node]
#define self runs[node]
#define round rounds[ballot]
#define OF_NODE(node) (3 << (RUNS * (node)))
#define FIRST_OF(node) (1 << (RUNS * (node)))
#define OWN_CONFIRMATION (FIRST_OF(node) * self.index)
#define NEWEST(bits, node) \
    ((bits) & 2 * FIRST_OF(node) -> 2 * FIRST_OF(node) : (bits) & FIRST_OF(node))
#define OLDEST(bits, node) ((bits) & FIRST_OF(node) -> FIRST_OF(node) : (bits) & OF_NODE(node))
#define COVERS_FRAME(node) \
    (disks[node].promised_ballot || disks[node].accepted_value || runs[node].has_proposed)

inline copy_disk(target, source) {
    target.promised_ballot = source.promised_ballot;
    target.accepted_ballot = source.accepted_ballot;
    target.accepted_value = source.accepted_value;
    target.unfenced_ballots = source.unfenced_ballots;
    target.is_lost = source.is_lost;
    target.is_unconfirmed = source.is_unconfirmed;
    target.is_replacement = source.is_replacement;
    target.confirmations = source.confirmations
}

inline clear_votes(cleared) {
    cleared.voters = 0; cleared.total_weight = 0; cleared.adopted_ballot = 0;
    cleared.adopted_value = NO_VALUE; cleared.unfenced_ballots = 0;
    cleared.majority_value = NO_VALUE; cleared.lost_voters = 0; cleared.voter_confirmations = 0
}

/* A spare disk that can no longer return, and reports that can no longer matter, are dropped. */
inline finish_step() {
    for (n : A .. C) {
        if
        :: swap_count == SWAPS || runs[n].index == RUNS ->
            spares[n].promised_ballot = 0; spares[n].accepted_ballot = 0;
            spares[n].accepted_value = NO_VALUE; spares[n].unfenced_ballots = 0;
            spares[n].is_lost = true; spares[n].is_unconfirmed = true; spares[n].confirmations = 0;
            spares[n].is_replacement = false
        :: else
        fi;
        runs[n].clear_nodes = (runs[n].is_fenced -> runs[n].clear_nodes : 0);
        runs[n].holding_nodes = (disks[n].is_unconfirmed -> runs[n].holding_nodes : 0)
    };
    bound = BIT(decided); /* The search ends where at most one value can still be decided. */
    for (b : 0 .. BALLOTS - 1) {
        answer = (rounds[b].sent_value -> rounds[b].sent_value : b + 1);
        bound = bound | (!rounds[b].is_used || rounds[b].proposer != NO_NODE -> BIT(answer) : 0)
    };
    bound = bound & ~(BIT(NO_VALUE) | BIT(LOST_VALUE));
    is_settled = !HAS_TWO_NODES(bound) && GOAL == nothing
}

/* DiskLosses.add_confirmations */
inline add_confirmations(owner, bits) {
    bound = OLDEST(bits & ~disks[owner].confirmations, owner);
    if
    :: bound && HAS(replaced_disk) ->
        disks[owner].is_unconfirmed = true;
        disks[owner].is_lost = disks[owner].is_lost || !(bound & covering)
    :: else
    fi;
    disks[owner].confirmations = disks[owner].confirmations | bits
}

inline finish_confirmation() {
    printf("%c is confirmed\n", NAME(node));
    disk.is_unconfirmed = false;
#ifdef HOST_RECORDS /* Otherwise, no replacement is a witness. */
    disk.is_replacement = true;
#endif
    disk.is_lost = disk.is_lost && (OWN_CONFIRMATION & covering)
}

#ifdef HOST_RECORDS
#define MAY_WITNESS true
#else
#define MAY_WITNESS (peer == C)
#endif

/* Heartbeats.receive_heartbeat, with DiskLosses.confirm_disk and Fence.add_report */
inline receive_heartbeat() {
    printf("%c hears %c\n", NAME(node), NAME(peer));
    add_confirmations(node, disks[peer].confirmations);
    self.holding_nodes = self.holding_nodes |
        (disks[peer].confirmations & OWN_CONFIRMATION -> BIT(peer) : 0);
    if
    :: disk.is_unconfirmed && !disks[peer].is_unconfirmed && MAY_WITNESS ->
        disk.confirmations = disk.confirmations | OWN_CONFIRMATION;
        bound = (disks[peer].is_replacement -> 7 - BIT(node) : BIT(peer));
        if
        :: (self.holding_nodes & bound) == bound || !HAS(confirmation_held) -> finish_confirmation()
        :: else
        fi
    :: else
    fi;
    if
    :: (!disk.is_unconfirmed || !HAS(unconfirmed_fence)) &&
            !COVERS_FRAME(peer) && !COVERS_FRAME(node) ->
        self.clear_nodes = self.clear_nodes | BIT(peer);
        self.is_fenced = self.is_fenced && is_votable && !HAS_TWO_NODES(self.clear_nodes)
    :: else
    fi;
    self.is_fenced = self.is_fenced ||
        (HAS(confirmed_fence) && (disk.confirmations & OF_NODE(node) & covering))
}

inline restart_node() {
    self.index++;
    self.is_fenced = true;
    self.has_proposed = false; self.accepts_loss = false;
    self.clear_nodes = 0; self.holding_nodes = 0;
    covering = covering | (is_votable -> OWN_CONFIRMATION : 0);
    for (b : 0 .. BALLOTS - 1) {
        if
        :: rounds[b].proposer == node -> rounds[b].proposer = NO_NODE; clear_votes(rounds[b])
        :: else
        fi
    }
}

inline swap_disks() {
    printf("%c restarts with its other disk\n", NAME(node));
    swap_count++;
    copy_disk(swapped, disk); copy_disk(disk, spares[node]); copy_disk(spares[node], swapped);
    copy_disk(swapped, no_disk);
    restart_node();
#ifdef HOST_RECORDS /* Storage._load_votes. An empty disk has no history to compare it with. */
    if
    :: HAS(host_record) && self.index > 1 -> add_confirmations(node, spares[node].confirmations)
    :: else
    fi
#endif
}

/* Counts the vote of node. Sets answer if the phase has a quorum, and count to the lost voters. */
inline count_vote() {
    round.voters = round.voters | BIT(node);
    round.total_weight = round.total_weight + (self.is_fenced -> FENCED_WEIGHT : UNFENCED_WEIGHT);
    round.lost_voters = round.lost_voters | (disk.is_lost -> BIT(node) : 0);
    round.voter_confirmations = round.voter_confirmations | NEWEST(disk.confirmations, node);
    add_confirmations(round.proposer, disk.confirmations);
    for (n : A .. C) { /* DiskLosses._may_have_lost */
        if
        :: n == round.proposer -> count = count + disks[n].is_lost
        :: else ->
            count = count + ((round.voters & BIT(n)) && ((round.lost_voters & BIT(n)) ||
                NEWEST(round.voter_confirmations, n) <
                    NEWEST(disks[round.proposer].confirmations, n)))
        fi
    };
    count = (HAS(uncertain_frames) -> count : 0);
    answer = (round.sent_value && HAS(restore_in_phase_1) ->
        round.is_restoration : runs[round.proposer].accepts_loss);
    answer = round.total_weight >= QUORUM_WEIGHT && (count < 2 || answer)
}

/* Acceptor.receive_prepare, Proposer.receive_promise and proposer._select_values */
inline count_promise() {
    if
    :: disk.accepted_value &&
            (!round.adopted_value || disk.accepted_ballot > round.adopted_ballot) ->
        round.adopted_ballot = disk.accepted_ballot; round.adopted_value = disk.accepted_value
    :: else
    fi;
    round.majority_value = (disk.unfenced_ballots & round.unfenced_ballots ->
        disk.accepted_value : round.majority_value);
    round.unfenced_ballots = round.unfenced_ballots | disk.unfenced_ballots;
    count_vote();
    if
    :: answer ->
        round.sent_value = (round.adopted_value -> round.adopted_value : ballot + 1);
        if
        :: count > 1 && (!round.adopted_value || round.adopted_value != round.majority_value) ->
            round.sent_value = LOST_VALUE
        :: else
        fi;
        round.is_restoration = count > 1;
        REACH(restored_value, count > 1 && round.sent_value != LOST_VALUE);
        printf("ballot %d proposes %d\n", ballot, round.sent_value);
        clear_votes(round)
    :: else
    fi
}

/* A frame that reads as lost contradicts no result. */
inline count_accepted() {
    count_vote();
    if
    :: answer ->
        printf("ballot %d decides %d\n", ballot, round.sent_value);
        REACH(lost_value, round.sent_value == LOST_VALUE);
        REACH(decision_by_replacements, swap_count == 2 && round.voters == BIT(A) + BIT(B) &&
            (disk.confirmations & OF_NODE(A)) && (disk.confirmations & OF_NODE(B)));
        REACH(decision_after_return, decided && runs[A].index == 2 && runs[B].index == 1);
        if
        :: round.sent_value != LOST_VALUE ->
            CHECK(one_result, decided == NO_VALUE || decided == round.sent_value);
            decided = round.sent_value
        :: else
        fi;
        round.proposer = NO_NODE;
        clear_votes(round)
    :: else
    fi
}

inline accept_value() {
    printf("%c accepts %d at ballot %d\n", NAME(node), round.sent_value, ballot);
#ifdef RESTORE /* Acceptor._list_unfenced_ballots */
    disk.unfenced_ballots = (disk.accepted_value == round.sent_value -> disk.unfenced_ballots : 0) |
        (self.is_fenced -> 0 : BIT(ballot));
#endif
    disk.promised_ballot = ballot; disk.accepted_ballot = ballot;
    disk.accepted_value = round.sent_value
}

#ifdef SERIAL
#define MAY_START (ballot == 0 || decided)
#else
#define MAY_START true
#endif
#define ADMITS (round.is_used && is_votable && ballot >= disk.promised_ballot)
#define IS_AWAITED (round.proposer != NO_NODE && !(round.voters & BIT(node)))

proctype voter(byte node, ballot) provided (!is_settled) {
    do
    :: STEP(
        !round.is_used && is_votable && MAY_START ->
        printf("%c starts ballot %d\n", NAME(node), ballot);
        round.is_used = true; round.proposer = node; self.has_proposed = true;
        round.sent_value = (ballot == 0 -> 1 : NO_VALUE);
        if /* A proposer handles its own request within the same input. */
        :: ADMITS && ballot == 0 -> accept_value(); count_accepted()
        :: ADMITS && ballot > 0 -> disk.promised_ballot = ballot; count_promise()
        :: else
        fi)
    :: STEP(
        ADMITS && !round.sent_value && IS_AWAITED ->
        printf("%c promises ballot %d\n", NAME(node), ballot);
        disk.promised_ballot = ballot; count_promise())
    :: STEP(ADMITS && round.sent_value && IS_AWAITED -> accept_value(); count_accepted())
    :: STEP(ADMITS && round.sent_value && !IS_AWAITED -> accept_value())
    od
}

proctype listener(byte node, peer) provided (!is_settled) {
    do
    :: STEP(true -> receive_heartbeat())
    od
}

#ifdef HOST_RECORDS
#define MAY_SWAP (swap_count < SWAPS && self.index < RUNS)
#else
#define MAY_SWAP (swap_count < SWAPS && self.index < RUNS && node != C)
#endif

proctype machine(byte node) provided (!is_settled) {
    do
    :: STEP(MAY_SWAP && (node == A || swap_count > 0) -> swap_disks()) /* by symmetry */
    :: STEP(self.index < RUNS && restart_count < RESTARTS ->
        printf("%c restarts\n", NAME(node)); restart_count++; restart_node())
    :: STEP(node == A && !is_votable -> printf("the frame is captured\n"); is_votable = true)
    :: STEP(
        disk.is_replacement && !disk.is_unconfirmed && (OWN_CONFIRMATION
            & disks[A].confirmations & disks[B].confirmations & disks[C].confirmations) ->
        printf("%c may confirm another disk alone\n", NAME(node)); disk.is_replacement = false)
#ifdef COPIES
    :: STEP(
        MAY_SWAP && self.index == 0 ->
        printf("the disk of %c is copied\n", NAME(node));
        copy_disk(spares[node], disk);
        spares[node].is_lost = true; spares[node].is_unconfirmed = true)
#endif
#ifdef RESTORE /* DiskLosses.accept_losses */
    :: STEP(
        !self.accepts_loss && swap_count > 1 ->
        printf("%c may accept losses\n", NAME(node));
        self.accepts_loss = true;
        if
        :: disk.is_unconfirmed ->
            disk.confirmations = disk.confirmations | OWN_CONFIRMATION; finish_confirmation()
        :: else
        fi)
#endif
    od
}

init {
    byte node, index;
    atomic {
        for (node : A .. C) {
            spares[node].is_lost = true; spares[node].is_unconfirmed = true;
            run machine(node);
            for (index : 1 .. NODES - 1) { run listener(node, (node + index) % NODES) };
            for (index : 0 .. BALLOTS - 1) { run voter(node, index) }
        }
    }
}

/* Part of register.pml: proposer.py, acceptor.py, vote_writer.py and the owner's ballot. */

inline choose_range(start, stop) {
    if
    :: start = 0; stop = FRAMES
    :: FRAMES > 1 -> start = 0; stop = 1
    :: FRAMES > 1 -> start = 1; stop = FRAMES
    fi
}

/* Proposer._start_round */
inline start_round() {
    end_round(round);
    round.proposer = node;
    round.start = first_frame;
    round.stop = stop_frame;
    self.highest_stop = MAX(self.highest_stop, (HAS(proposer_reports) -> stop_frame : 0));
    printf("%c starts ballot %d for frames [%d, %d)\n",
        NAME(node), ballot, first_frame, stop_frame);
    first_frame = 0;
    stop_frame = 0;
    use_count++
}

/* Every proposal differs from all others. It stands for an outcome, a plan and a next owner. */
#define NEW_VALUE (10 * use_count + ballot)

inline propose_new_value(frame) {
    if
    :: replicas[round.proposer].is_damaged[frame] && HAS(damaged_adopts_only)
    :: else ->
#ifdef BIT_ROT
        round.proposals[frame].postdates_decision = decided[frame] != NO_VALUE;
#endif
        round.proposals[frame].sent_value = NEW_VALUE
    fi
}

/* The register of an earlier frame names one incarnation; round.proposer lasts as long as it. */
#define MAY_USE_OWNER_BALLOT (use_count == 0 || (use_count == 1 \
    && (round.proposer == node -> !HAS(owner_proposes_once) : !HAS(owner_incarnation))))

proctype owner() {
    byte node = OWNER, ballot = 0, use_count, first_frame, stop_frame;
    do
    :: atomic {
        MAY_USE_OWNER_BALLOT ->
        choose_range(first_frame, stop_frame);
        STEP(
            start_round();
            for (f : round.start .. round.stop - 1) { propose_new_value(f) }
        )
    }
    od
}

#ifdef SHARED_VOTES
#define IS_SHARING true
#else
#define IS_SHARING false
#endif

/* A takeover of one frame, or the fill of an outage if the range is longer. */
proctype takeover(byte ballot) {
    byte node, use_count, first_frame, stop_frame;
    do
    :: atomic {
        use_count == 0 ->
        if :: node = A :: node = B :: ballot > 1 -> node = C fi; /* B and C are symmetric. */
        choose_range(first_frame, stop_frame);
        STEP(start_round(); node = (HAS(incarnation_in_ballot) -> 0 : node))
    }
    :: STEP(/* Without the incarnation, a restarted proposer repeats its ballot. */
        !HAS(incarnation_in_ballot) && use_count == 1 && round.proposer == NO_NODE ->
        first_frame = round.start;
        stop_frame = round.stop;
        for (f : 0 .. FRAMES - 1) { round.proposals[f].sent_value = NO_VALUE };
        start_round())
    :: STEP(/* Proposer._finish_prepare */
        SUM(round.promise_weights) >= QUORUM_WEIGHT ->
        for (f : round.start .. round.stop - 1) {
            if
            :: round.proposals[f].adopted_value == NO_VALUE -> propose_new_value(f)
            :: else -> round.proposals[f].sent_value = round.proposals[f].adopted_value
            fi;
            round.proposals[f].adopted_ballot = 0;
            round.proposals[f].adopted_value = NO_VALUE;
            REACH(damaged_frame_restored,
                replicas[round.proposer].is_damaged[f] && round.proposals[f].sent_value);
            printf("ballot %d proposes %d for frame %d\n", ballot, round.proposals[f].sent_value, f)
        };
        round.is_private = IS_SHARING && HAS(shared_vote_proposer)
            && !round.promise_weights[round.proposer];
        CLEAR(round.promise_weights))
    od
}

/* VoteWriter.write_vote: a sync also covers all earlier votes. */
inline write_votes(fate) {
    if
    :: fate == REPLY_LOST || (fate == REPLY_COUNTED && HAS(sync_before_reply)) ->
        for (g : 0 .. FRAMES - 1) { copy_vote(self.logged[g], self.votes[g]) }
    :: else
    fi
}

/* proposer._select_values */
inline adopt_value(target, reported) {
    if
    :: reported.accepted_value != NO_VALUE && (target.adopted_value == NO_VALUE
            || (HAS(adopt_highest_ballot) && reported.accepted_ballot > target.adopted_ballot)) ->
        target.adopted_ballot = reported.accepted_ballot;
        target.adopted_value = reported.accepted_value
    :: else
    fi
}

inline receive_prepare(fate) {
    weight = WEIGHT((HAS(range_weight) -> round.start : round.stop - 1));
    printf("%c promises ballot %d with weight %d\n", NAME(node), ballot, weight);
    for (f : round.start .. round.stop - 1) { self.votes[f].promised_ballot = ballot };
    write_votes(fate);
    if
    :: fate == REPLY_COUNTED && IS_PREPARING ->
        round.promise_weights[node] = MAX(round.promise_weights[node], weight);
        for (f : round.start .. round.stop - 1) { adopt_value(round.proposals[f], self.votes[f]) }
    :: else
    fi;
    self.highest_stop = MAX(self.highest_stop, round.stop)
}

/* Proposer._announce_decision. From here on, any replica may learn the value at any time. */
inline announce_decision() {
    answer = proposal.sent_value;
    printf("ballot %d decides %d for frame %d\n", ballot, answer, frame);
#if defined(BIT_ROT) && LOSSES > 0 /* Only a vote for a value that lost may be left. */
    CHECK(no_new_result, !proposal.postdates_decision);
#else
    CHECK(one_result, decided[frame] == NO_VALUE || decided[frame] == answer);
#endif
#ifdef CACHE
    proposal.is_committed = true;
#endif
    decided[frame] = answer;
    REACH(owner_decision, ballot == 0);
    REACH(takeover_decision, ballot > 0 && answer % 10 == ballot);
    REACH(adopted_decision, answer % 10 < ballot);
    REACH(fenced_decision, proposal.weights[A] == FENCED_WEIGHT
        && proposal.weights[B] == FENCED_WEIGHT && proposal.weights[C] == FENCED_WEIGHT);
    REACH(outage_fill, frame > round.start && decided[0] != NO_VALUE
        && decided[0] % 10 < ballot && answer % 10 == ballot);
    CLEAR(proposal.weights)
}

/* An Accept for a range is split by frame, which only adds executions. */
inline receive_accept(fate) {
    weight = WEIGHT(frame);
    printf("%c accepts %d for frame %d at ballot %d with weight %d\n",
        NAME(node), proposal.sent_value, frame, ballot, weight);
    self.votes[frame].promised_ballot = ballot;
    self.votes[frame].accepted_ballot = ballot;
    self.votes[frame].accepted_value = proposal.sent_value;
    write_votes(fate);
#ifdef SHARED_VOTES
    if
    :: fate == REPLY_COUNTED && !round.is_private &&
            (weight == UNFENCED_WEIGHT || !HAS(shared_vote_unfenced)) ->
        proposal.shared_nodes = proposal.shared_nodes | BIT(node);
        proposal.restarted_nodes = proposal.restarted_nodes & ~BIT(node);
        proposal.informed_nodes[node] = 0
    :: else
    fi;
#endif
    if
    :: fate == REPLY_COUNTED && round.proposer != NO_NODE &&
            proposal.sent_value != decided[frame] ->
        proposal.weights[node] = MAX(proposal.weights[node], weight)
    :: else
    fi;
    if
    :: SUM(proposal.weights) >= QUORUM_WEIGHT -> announce_decision()
    :: else
    fi;
    if /* A round that can only repeat the decision has no further effect. */
    :: round.stop == round.start + 1 && proposal.sent_value == decided[frame] -> end_round(round)
    :: else
    fi;
    self.highest_stop = MAX(self.highest_stop, frame + 1)
}

/* CommitReceiver._count_votes and Membership.is_vote_current */
#define COUNTS(voter) ((proposal.shared_nodes & BIT(voter)) \
    && !(proposal.informed_nodes[voter] & BIT(node) && HAS(shared_vote_incarnation)))

proctype voter(byte node, ballot, frame) {
    do
    :: STEP(frame == 0 && ADMITS_PREPARE && IS_PREPARING -> receive_prepare(REPLY_COUNTED))
    :: STEP(frame == 0 && ADMITS_PREPARE -> receive_prepare(REPLY_LOST))
    :: STEP(ADMITS_ACCEPT -> receive_accept(REPLY_COUNTED))
#ifdef SHARED_VOTES
    :: STEP(
        COUNTS(A) + COUNTS(B) + COUNTS(C) >= 2 && proposal.sent_value != decided[frame] ->
        printf("%c counts the votes itself\n", NAME(node));
        REACH(decision_without_proposer, round.proposer == NO_NODE);
        announce_decision();
        self.highest_stop = MAX(self.highest_stop, frame + 1))
#endif
#ifdef UNSYNCED
    :: STEP(frame == 0 && ADMITS_PREPARE -> receive_prepare(NOT_SYNCED))
    :: STEP(ADMITS_ACCEPT -> receive_accept(NOT_SYNCED))
#endif
    od
}

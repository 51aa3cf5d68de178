/* Part of register.pml: restarts, disk faults, fence.py and learner.py. */

#define MAY_LOSE_DATA (loss_count < LOSSES && (damaged_stop == 0 || damaged_node == node))

#define FOR_PROPOSALS(...) for (b : 0 .. BALLOTS - 1) { for (f : 0 .. FRAMES - 1) { __VA_ARGS__ } }
#define each rounds[b].proposals[f]

/* Another disk fails only ROUND_TIMEOUT_NS after the repair, when the older rounds have ended. */
inline record_data_loss() {
    loss_count++;
    for (b : 0 .. BALLOTS - 1) {
        if
        :: rounds[b].predates_repair && damaged_node != node && HAS(round_timeout) ->
            end_round(rounds[b])
        :: else
        fi
    };
    if /* So have the votes of that disk's earlier incarnations. */
    :: damaged_node != NO_NODE && damaged_node != node && HAS(round_timeout) ->
        FOR_PROPOSALS(each.shared_nodes = each.shared_nodes
            & ~(each.restarted_nodes & BIT(damaged_node)))
    :: else
    fi;
    damaged_node = (loss_count < LOSSES -> node : NO_NODE);
    damaged_stop = MAX(damaged_stop, self.highest_stop)
}

/* HistorySources.complete_read */
inline find_corruption(frame) {
    self.stored[frame] = NO_VALUE;
    self.is_damaged[frame] = true;
    self.corrupt_stop = MAX(self.corrupt_stop, (HAS(corrupt_frame_fence) -> frame + 1 : 0))
}

inline erase_history(frame) { self.stored[frame] = NO_VALUE; self.is_damaged[frame] = false }

/* Unsynced votes are lost. Those that survive equal votes that were synced without a reply. */
inline restart_replica() {
    /* Fence.vote_bound. The next run may use it at once, without waiting for a report. */
    count = MAX(FENCE_STOP(node) * HAS(bound_covers_fence),
        self.highest_stop * HAS(bound_covers_votes));
    for (b : 0 .. BALLOTS - 1) {
        if
        :: rounds[b].proposer == node -> end_round(rounds[b])
        :: else
        fi
    };
    FOR_PROPOSALS(
        each.restarted_nodes = each.restarted_nodes | (each.shared_nodes & BIT(node));
        each.informed_nodes[node] = each.informed_nodes[node] | (each.shared_nodes & BIT(node)));
    self.expiry_stop = self.logged_expiry_stop;
    self.highest_stop = self.expiry_stop;
    self.corrupt_stop = 0;
    for (f : 0 .. FRAMES - 1) {
        copy_vote(self.votes[f], self.logged[f]);
        self.cached[f] = NO_VALUE;
        /* Until the damage is found again, the frame counts as known, which only removes votes. */
        self.is_damaged[f] = self.is_damaged[f] && HAS(damaged_in_manifest);
        if
        :: self.is_damaged[f] -> find_corruption(f)
        :: else
        fi;
        if
        :: self.votes[f].promised_ballot || self.votes[f].accepted_value || self.stored[f] ||
                self.is_damaged[f] ->
            self.highest_stop = f + 1
        :: else
        fi
    };
    for (n : A .. C) { self.reported_stop[n] = FRAMES };
    self.restart_stop = (is_moving -> count : FRAMES * HAS(fence));
    is_moving = false
}

/* Fence.add_report. A delayed report only keeps the fence up for longer, which removes quorums. */
#define REPORT(peer) (HAS(fresh_report) -> replicas[peer].highest_stop : 0)
#define NEXT_PEER ((node + 1) % NODES)
#define PREVIOUS_PEER ((node + 2) % NODES)
#define EXACT_BOUND MAX(self.reported_stop[NEXT_PEER], self.reported_stop[PREVIOUS_PEER])
/* clocks.pml checks that Fence._compute_clock_bound is at least votable_stop. */
#define ONE_PEER_BOUND MAX((HAS(clock_bound) -> votable_stop : 0), \
    MIN(self.reported_stop[NEXT_PEER], self.reported_stop[PREVIOUS_PEER]))
#define IS_USEFUL_REPORT(peer) (self.highest_stop < self.restart_stop \
    && REPORT(peer) < MIN(self.restart_stop, self.reported_stop[peer]))

inline add_report(peer) {
    self.reported_stop[peer] = REPORT(peer);
    FOR_PROPOSALS(each.informed_nodes[node] = each.informed_nodes[node]
        | ((each.restarted_nodes >> node & 1) << peer));
    bound = MIN(EXACT_BOUND, ONE_PEER_BOUND);
    self.restart_stop = MIN(self.restart_stop, MAX(self.highest_stop, bound));
    printf("%c reports to %c, which has %d fenced frame(s)\n",
        NAME(peer), NAME(node), self.restart_stop);
    REACH(exact_resume, self.restart_stop < votable_stop);
    REACH(one_peer_resume, self.restart_stop < EXACT_BOUND)
}

proctype recovery(byte node) {
    do
#ifdef MOVES
    :: STEP(node == A && !is_moving -> printf("the next restart is a move\n"); is_moving = true)
#endif
    :: STEP(MAY_RESTART -> printf("%c restarts\n", NAME(node)); restart_replica())
    :: STEP(
        MAY_LOSE_DATA ->
        printf("%c restarts with an empty disk\n", NAME(node));
        record_data_loss();
        self.logged_expiry_stop = 0;
        for (f : 0 .. FRAMES - 1) { clear_vote(self.logged[f]); erase_history(f) };
        restart_replica()
    )
    :: STEP(IS_USEFUL_REPORT(NEXT_PEER) -> add_report(NEXT_PEER))
    :: STEP(IS_USEFUL_REPORT(PREVIOUS_PEER) -> add_report(PREVIOUS_PEER))
    od
}

/*
 * A stale disk holds the vote on an Accept of any ballot up to the logged one, or no vote. Earlier
 * promises follow from the redelivery of their Prepare.
 */
inline restore_stale_disk(ballot) {
    printf("%c restarts with a stale disk for frame %d\n", NAME(node), frame);
    record_data_loss();
    self.logged_expiry_stop = MIN(self.logged_expiry_stop, frame);
    bound = self.logged[frame].accepted_ballot + (self.logged[frame].accepted_value != NO_VALUE);
    bound = (self.stored[frame] != NO_VALUE || self.is_damaged[frame] -> BALLOTS : bound);
    erase_history(frame);
    clear_vote(self.logged[frame]);
    if
    :: ballot < bound && proposal.sent_value != NO_VALUE ->
        self.logged[frame].promised_ballot = ballot;
        self.logged[frame].accepted_ballot = ballot;
        self.logged[frame].accepted_value = proposal.sent_value
    :: else
    fi;
    restart_replica()
}

inline prune_votes() { clear_vote(self.votes[frame]); clear_vote(self.logged[frame]) }

/* Proposer.poll_rounds: no round lasts while its frame is known. */
inline end_rounds_of_frame() {
    for (b : 0 .. BALLOTS - 1) {
        if
        :: rounds[b].proposer == node && rounds[b].start == frame && rounds[b].stop == frame + 1 ->
            end_round(rounds[b])
        :: else
        fi
    }
}

/* A Decided or a HistoryReply carries the value. A vote refers to an Accept. */
#define MAY_LEARN (decided[frame] && !KNOWN_VALUE(frame) && frame >= self.expiry_stop)

inline learn_frame(value) {
    printf("%c learns frame %d\n", NAME(node), frame);
    self.cached[frame] = value;
    self.highest_stop = MAX(self.highest_stop, frame + 1);
    if
    :: !HAS(vote_retention) -> prune_votes()
    :: else
    fi;
    end_rounds_of_frame()
}

inline receive_commit() {
    if
    :: proposal.sent_value != NO_VALUE && (proposal.is_committed || !HAS(commit_ballot)) ->
        learn_frame(proposal.sent_value)
    :: else
    fi
}

/* The history write, and the checkpoint that replaces the votes by a manifest. */
inline store_frame() {
    printf("%c stores frame %d\n", NAME(node), frame);
    self.stored[frame] = self.cached[frame];
    self.is_damaged[frame] = false;
    self.cached[frame] = NO_VALUE;
    prune_votes()
}

proctype learner(byte node, frame) {
    byte ballot;
    do
#ifdef CACHE
    :: STEP(MAY_LEARN -> learn_frame(decided[frame]))
    :: STEP(self.cached[frame] != NO_VALUE -> store_frame())
    :: STEP(
        self.cached[frame] != NO_VALUE -> /* Learner.trim_cache */
        printf("%c evicts the unstored frame %d\n", NAME(node), frame);
        self.cached[frame] = NO_VALUE
    )
    :: atomic {
        /* CommitReceiver._count_votes, when the latest Accept that arrived has ballot */
        MAY_LEARN ->
        select (ballot : 0 .. BALLOTS - 1);
        STEP(receive_commit(); ballot = 0)
    }
#elif defined(HISTORY)
    :: STEP(MAY_LEARN -> learn_frame(decided[frame]); store_frame())
#endif
    :: atomic {
        MAY_LOSE_DATA && self.highest_stop > frame ->
        select (ballot : 0 .. BALLOTS);
        STEP(restore_stale_disk(ballot); ballot = 0)
    }
#ifdef CORRUPTION
    :: STEP(
        MAY_LOSE_DATA && self.stored[frame] != NO_VALUE ->
        printf("%c finds frame %d corrupt\n", NAME(node), frame);
        record_data_loss();
        end_rounds_of_frame();
        find_corruption(frame)
    )
#elif defined(BIT_ROT)
    :: STEP(
        self.stored[frame] != NO_VALUE ->
        printf("%c finds frame %d corrupt\n", NAME(node), frame);
        end_rounds_of_frame();
        find_corruption(frame)
    )
#endif
#ifdef EXPIRY
    :: STEP(
        /* Retention.advance_expiry, which also expires undecided frames. */
        self.expiry_stop == frame && frame < votable_stop ->
        printf("%c expires frame %d\n", NAME(node), frame);
        self.expiry_stop++;
        self.highest_stop = MAX(self.highest_stop, self.expiry_stop);
        expired_stop = MAX(expired_stop, self.expiry_stop);
        self.cached[frame] = NO_VALUE;
        self.stored[frame] = (HAS(watermark_before_delete) -> self.stored[frame] : NO_VALUE);
        end_rounds_of_frame()
    )
    :: STEP(
        /* A checkpoint, then Retention.delete_expired_history. */
        self.logged_expiry_stop == frame && frame < self.expiry_stop ->
        printf("%c logs its watermark and deletes frame %d\n", NAME(node), frame);
        REACH(expired_frame_deleted, self.stored[frame] != NO_VALUE);
        self.logged_expiry_stop++;
        erase_history(frame);
        prune_votes()
    )
#endif
    od
}

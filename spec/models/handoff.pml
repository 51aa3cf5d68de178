/*
 * outages.py: a restore abandons one frame of the members {A, B, C} after the change to {A, B, D}.
 *
 * No round can run for the frame, since C has left. Any of the four restored disks may hold its
 * result. C is retiring in the site file until all members have stored the frame, and may stop and
 * start at any time. A restart loses the permit and all reports, and a report may be of any age.
 *
 * Once all members have stored the frame as lost, an original disk with the result may return.
 */
#include "common.pml"

#define NODES 4
#define MEMBERS (BIT(A) | BIT(B) | BIT(D))
#define MISSING 0
#define RESULT 1
#define LOST 2

mtype = { /* safeguards */ abandon_after_reports, abandon_after_handoff };
mtype = { /* goals */ abandoned_frame, returned_result_copied };

typedef Replica {
    byte stored;
    byte lacking_nodes;         /* whose fresh report does not list the frame */
    bool has_permit;
    byte retiring_nodes         /* of that permit */
};

Replica replicas[NODES];
byte site_retiring_nodes = BIT(C);
byte running_nodes;

#define self replicas[node]
#define IS_RUNNING(node) (running_nodes & BIT(node))
#define IS_MEMBER (MEMBERS & BIT(node))
#define ALL_MEMBERS(condition) \
    (replicas[A].stored condition && replicas[B].stored condition && replicas[D].stored condition)
/* DiskLosses.list_abandoned_ranges and DiskLosses.may_abandon_frames */
#define AWAITED_NODES ((HAS(abandon_after_reports) -> MEMBERS : 0) \
    | (HAS(abandon_after_handoff) -> self.retiring_nodes : 0))

inline finish_step() { skip }

inline stop_node() {
    printf("%c stops\n", NAME(node));
    running_nodes = running_nodes & ~BIT(node);
    self.lacking_nodes = 0; self.has_permit = false; self.retiring_nodes = 0
}

proctype replica(byte node) {
    do
    :: STEP(IS_RUNNING(node) -> stop_node())
    :: STEP(
        !IS_RUNNING(node) && ((MEMBERS | site_retiring_nodes) & BIT(node)) ->
        printf("%c starts\n", NAME(node)); running_nodes = running_nodes | BIT(node))
    :: STEP(
        IS_RUNNING(node) && IS_MEMBER ->
        printf("%c gets a permit\n", NAME(node));
        self.has_permit = true; self.retiring_nodes = site_retiring_nodes)
    :: STEP(
        self.has_permit && self.stored == MISSING
        && !(AWAITED_NODES & ~(self.lacking_nodes | BIT(node))) ->
        printf("%c stores the frame as lost\n", NAME(node));
        self.stored = LOST;
        REACH(abandoned_frame, true);
        for (n : A .. D) { CHECK(saved_result, replicas[n].stored != RESULT) })
    :: STEP(
        node == C && site_retiring_nodes && ALL_MEMBERS(!= MISSING) ->
        printf("the move is complete\n"); site_retiring_nodes = 0)
    :: STEP(
        node == A && ALL_MEMBERS(== LOST) ->
        stop_node(); printf("the original disk of A returns\n"); self.stored = RESULT)
    od
}

proctype listener(byte node, peer) {
    do
    :: STEP(
        IS_RUNNING(node) && IS_RUNNING(peer) && IS_MEMBER ->
        printf("%c hears %c\n", NAME(node), NAME(peer));
        self.lacking_nodes = self.lacking_nodes & ~BIT(peer)
            | (replicas[peer].stored == MISSING -> BIT(peer) : 0))
    :: STEP(
        /* HistoryCopier._list_offers */
        IS_RUNNING(node) && IS_RUNNING(peer) && replicas[peer].stored != MISSING
        && (self.stored == MISSING || (self.stored == LOST && replicas[peer].stored == RESULT)) ->
        printf("%c copies the frame from %c\n", NAME(node), NAME(peer));
        REACH(returned_result_copied, self.stored == LOST);
        self.stored = replicas[peer].stored)
    od
}

init {
    byte node, index;
    atomic {
        for (node : A .. D) {
            if
            :: printf("%c is restored with the result\n", NAME(node)); self.stored = RESULT
            :: skip
            fi;
            run replica(node);
            for (index : 1 .. NODES - 1) { run listener(node, (node + index) % NODES) }
        }
    }
}

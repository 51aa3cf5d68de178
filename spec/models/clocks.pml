/*
 * The group clock, and the bound with which a replica resumes when it reaches only one peer.
 *
 * All times are offsets from true time. Time does not advance, which is the worst case: a restart
 * takes no time. Two wall clocks are right, within CLOCK_ERROR of each other. The wall clock of C
 * jumps at will, up to WRONG_OFFSET in either direction. Round trips take no time, so a sample is
 * a point; an interval would move the clock less far towards that point. A clock may be anchored
 * at any time, and an anchored clock may follow any step. The poles agree with any right clock.
 *
 * With RUNNING_GROUP, all three wall clocks jump at will, but the group is anchored, refuses the
 * steps, and restarts one node at a time.
 */
#include "common.pml"

#define NODES 3
#define CLOCK_ERROR 1   /* CLOCK_ERROR_BOUND_NS */
#define WRONG_OFFSET 3
#define MAX_STEP 1      /* MAX_STEP_NS; a larger one only raises the bound */
#define NO_TIME (-100)

mtype = { /* safeguards */
    median_clock, vote_when_synchronized, latest_clock_in_bound,
    clock_error_margin, anchored_clock, two_clocks_to_start
};
mtype = { /* goals */ resume_with_wrong_clock };

typedef Clock {
    short wall;
    short anchored = NO_TIME;           /* _AnchoredClock.offset_ns */
    short group = NO_TIME               /* GroupClock.offset_ns; NO_TIME until synchronized */
};

Clock clocks[NODES];
short latest_vote = NO_TIME;            /* the latest time by which any acceptor admitted a vote */

#define self clocks[node]
#define other clocks[peer]
#define THIRD_NODE (A + B + C - node - peer)
#ifndef RUNNING_GROUP
#define RUNNING_GROUP 0
#endif
#define IS_ANCHORED(node) (clocks[node].anchored != NO_TIME)
#define READING(node) \
    (IS_ANCHORED(node) && HAS(anchored_clock) -> clocks[node].anchored : clocks[node].wall)
#define EARLIEST_WALL(node) (node == C || RUNNING_GROUP -> -WRONG_OFFSET : 0)
#define LATEST_WALL(node) (node == C || RUNNING_GROUP -> WRONG_OFFSET : CLOCK_ERROR)
#define IS_RIGHT(time) (0 <= (time) && (time) <= CLOCK_ERROR)
#define DO_WALLS_AGREE (MAX(self.wall, other.wall) - MIN(self.wall, other.wall) <= CLOCK_ERROR)
#define MEDIAN(x, y, z) MAX(MIN(x, y), MIN(MAX(x, y), z))

inline finish_step() {
    latest_vote = MAX(latest_vote, (self.group == NO_TIME && !HAS(vote_when_synchronized)
        -> self.wall : self.group))
}

/* GroupClock.add_sample */
inline add_sample() {
    if
    :: !IS_ANCHORED(node) && IS_ANCHORED(peer) ->
        self.group = other.group; self.anchored = other.group
    :: else
    fi;
    if
    :: self.group == NO_TIME && other.group == NO_TIME -> /* GroupClock._choose_first_offset */
        if
        :: DO_WALLS_AGREE || !HAS(two_clocks_to_start) -> self.group = MIN(self.wall, other.wall)
        :: else -> self.group = (IS_RIGHT(self.wall) -> self.wall : other.wall)
        fi
    :: self.group == NO_TIME && other.group != NO_TIME -> self.group = other.group
    :: else
    fi;
    peer_sample = (IS_ANCHORED(node) && !IS_ANCHORED(peer) -> self.group : READING(peer));
    self.group = (third_sample == NO_TIME -> self.group : third_sample);
    self.group = (HAS(median_clock) -> MEDIAN(READING(node), peer_sample, self.group) : self.wall);
    peer_sample = 0
}

/* Fence._compute_clock_bound */
#define WALL_BOUND (IS_ANCHORED(node) || IS_RIGHT(self.group) \
    -> MEDIAN(self.wall, other.wall, self.group + MAX_STEP) : MAX(self.wall, other.wall))
#define CLOCK_BOUND (HAS(clock_error_margin) * CLOCK_ERROR \
    + (HAS(latest_clock_in_bound) -> MAX(self.group, WALL_BOUND) : self.group))

proctype link(byte node, peer) {
    short peer_sample;
    short third_sample; /* any earlier wall clock of the third node, or NO_TIME if it is silent */
    do
    :: atomic {
        if
        :: third_sample = NO_TIME
        :: RUNNING_GROUP -> third_sample = clocks[THIRD_NODE].anchored
        :: !RUNNING_GROUP ->
            select (third_sample : EARLIEST_WALL(THIRD_NODE) .. LATEST_WALL(THIRD_NODE))
        fi;
        STEP(
            add_sample();
            third_sample = 0;
            printf("%c hears %c: group clock %d, bound %d\n",
                NAME(node), NAME(peer), self.group, CLOCK_BOUND);
            CHECK(fence_covers_votes, CLOCK_BOUND >= latest_vote);
            REACH(resume_with_wrong_clock, self.wall == -WRONG_OFFSET && latest_vote > 0)
        )
    }
    od
}

inline move_wall_clock(change) {
    self.wall = self.wall + (change);
    printf("the wall clock of %c moves to %d\n", NAME(node), self.wall)
}

proctype machine(byte node) {
    do
    :: STEP(self.wall < LATEST_WALL(node) -> move_wall_clock(1))
    :: STEP(self.wall > EARLIEST_WALL(node) -> move_wall_clock(-1))
    :: STEP(!IS_ANCHORED(node) -> self.anchored = self.group)
    :: STEP(IS_ANCHORED(node) && !RUNNING_GROUP -> self.anchored = self.wall)
    :: STEP(
        !RUNNING_GROUP || (IS_ANCHORED(A) && IS_ANCHORED(B) && IS_ANCHORED(C)) ->
        printf("%c restarts\n", NAME(node));
        self.anchored = NO_TIME;
        self.group = NO_TIME
    )
    od
}

init {
    byte node;
    atomic {
        for (node : A .. C) {
            self.group = (RUNNING_GROUP -> 0 : NO_TIME);
            self.anchored = self.group;
            run machine(node);
            run link(node, (node + 1) % NODES);
            run link(node, (node + 2) % NODES)
        }
    }
}

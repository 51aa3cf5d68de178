/* Definitions that all models share. spec/checks.py sets the bounds and the other macros. */

mtype = { nothing };

#ifndef REMOVED
#define REMOVED nothing
#endif
#ifndef GOAL
#define GOAL nothing
#endif

#define HAS(safeguard) (REMOVED != safeguard)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))

/* The values of polefuse.replication.messages. */
#define UNFENCED_WEIGHT 3
#define FENCED_WEIGHT 2
#define QUORUM_WEIGHT 6

#define A 0
#define B 1
#define C 2
#define D 3
#define NAME(node) ('A' + (node))
#define BIT(node) (1 << (node))
#define HAS_TWO_NODES(nodes) (((nodes) & ((nodes) - 1)) != 0)

/* A restart keeps the disk, except for its unsynced writes. RESTARTS bounds their total. */
#ifdef RESTARTS
byte restart_count;
#define MAY_RESTART restart_count < RESTARTS -> restart_count++
#else
#define MAY_RESTART true
#endif

/* An indivisible step. Resetting the temporaries keeps them from multiplying the states. */
byte f, g, n, b, weight, bound, answer, count;
#define STEP(...) d_step { \
    __VA_ARGS__; finish_step(); \
    f = 0; g = 0; n = 0; b = 0; weight = 0; bound = 0; answer = 0; count = 0 \
}

/* Each property is a variable, so that Spin names it in an assertion violation. */
bool one_result = true, saved_result = true, single_grant = true, grant_budget = true;
bool no_new_result = true, one_epoch = true, fence_covers_votes = true, goal_unreached = true;
#ifdef PROPERTY /* The search continues past violations of all other properties. */
#define CHECK(property, condition) property = (condition); assert(PROPERTY); property = true
#else
#define CHECK(property, condition) property = (condition); assert(property)
#endif

/* With -DGOAL=goal, an execution that satisfies condition is reported as a counterexample. */
#define REACH(goal, condition) CHECK(goal_unreached, !(GOAL == goal && (condition)))

"""Seeded fault schedules for the replication state machine and its storage.

The simulator runs the production `Replica` and `Storage` on up to six nodes in virtual time. A seed
determines crashes in mid-write with intact, power-lost, stale, empty or corrupt disks; pauses;
one-way partitions; stalled and full disks; wrong clocks; outages of up to 4.6 days; changes of up
to three members at once; and lost, duplicated and delayed messages.

    python -m polefuse.simulation.schedules run --count 1000 --jobs 2  # --shard I/N splits a run
    python -m polefuse.simulation.schedules replay 17    # prints every fault and message

Separate checkers test agreement, validity, plan budgets, revisions, two fsyncs before delivery,
stream order, read statuses, the conditions for a lost frame, and convergence. A third of the seeds
have a single fault, and must also meet the deadline. The test suite runs 300 seeds, and plants bugs
that the checkers must find.

Both commands take `--kind accident`, which gives up to three nodes at once unmounted volumes,
earlier copies, misplaced files or another history, amid partitions and clock steps, and ends with a
restore. It also checks that no result from before the copies is lost, and that no misplaced file
changes. `--kind compound` combines such an accident with another one, a destroyed node, a change of
members or slow clocks, or rolls several machines back without a trace. `--kind sector` plays whole
sector replicas with eight poles, binding budgets and site changes, and applies the checks of a
report. `--kind shard` does so with two or three sectors in one register.
"""

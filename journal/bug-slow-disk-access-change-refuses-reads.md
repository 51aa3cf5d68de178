# An access change makes a node with a slow disk refuse all reads

**Found by** a tester model, on real processes. It is a regression of 2430a16, [the fix for stalled disks](bug-stalled-disk-delays-revocations.md), and is less severe than that bug.

**Symptom.** Each fsync on one node's data or cache volume takes 2 s. After `keys add-token`, that node aborts its requests and answers unexpired
results with 503 for 4 to 8 s. `keys retire-authority` directly after `keys rotate-authority` exits 1. Before 2430a16, no read and neither command
failed, but a command took 14 to 20 s. The other nodes serve, and no frame abstained.

**Cause.** The command skips the slow voter in both phases, but both proposals stay queued at its supervisor, and the decided configuration queues behind them.
Its peers thus adopt the access list over 2 s earlier, so its workers treat theirs as outdated.

**Open.** No fix has been attempted. A candidate is to send no acceptance to a voter whose promise is outstanding.

**Test.** `tests/known_issues/test_slow_disk_access_change.py`, an expected failure.

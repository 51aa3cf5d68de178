# A second `site rebalance` moves replicas again

It is a regression of "Spread the replicas of a site evenly over its workers".

**Found by** a tester model, in plain use on real processes.

**Promise.** `site rebalance` evens out the load, "moving few replicas". Repeating a failed command is the documented way to continue it.

**How it showed.** Eight equal sectors ran on four nodes with one worker each. After `add-node`, `rebalance` moved seven replicas.
A second `rebalance` of the unchanged site moved sectors 0 and 1 back to the nodes that they had just left. The earlier build made the same seven moves, and then none.
In `rebalance_sectors` alone, nine sectors on three nodes with two workers need 8 and then 4 moves, and some sites move replicas directly after `init`.

**Cause.** `place_sectors` searches with standby costs of 0.3 and 0.5, and selects by peak loads alone. A placement that is stable for one cost
need not be stable for the other, and the selection ignores the number of moves. No endless cycle was found.

**Severity.** Low. Nothing is lost, but each further move copies a sector's history, which can take hours.

**Fix.** `rebalance_sectors` repeats `place_sectors` until a placement recurs, and chooses a fixed member of the cycle. Its result is therefore
its own result. Replicas move only once, to the final placement.

**Cost.** 150 random sites needed at most five searches, and 3% more moves than one search. With 540 sectors of random loads, five searches
took 23 s and moved 317 replicas instead of 267; with `zone_links`, three took 121 s on a busy machine. A first `rebalance` can still improve on the placement of `init`.

**Tests.** `test_second_rebalance_moves_no_replica` and `test_rebalance_is_idempotent_if_the_searches_alternate` in `tests/config/test_placement.py`.

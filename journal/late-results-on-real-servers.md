# The late results that had no test

Earlier releases had been late on real servers for several reasons (K57, K61), which [virtual time no longer shows](stalled-owners.md#other-late-results). We repeated each with real processes, on the source of `1d0485df` or later.

Three nodes with one worker each ran on four cores of a busy 32-core EPYC VM, together with the batched load generator. The radio lost 15%, and the zones were 10 ms apart unless a row says otherwise.
Only the first row had a core for each node. Every row is a valid run. Four earlier runs with one core for the generator were invalid, and are left out; one of them, of the site changes, had 165 late outcomes.

| Fault | Intersections | Late, of | Slowest, ms |
|---|--:|--:|--:|
| 30% loss begins on a node's links, six times | 200 | 0 of 72,000 | 248 |
| A node's links add 110 ms, six times, in one zone | 200 | 0 of 72,000 | 220 |
| A restart after 50 ms, five times, in one zone | 200 | 0 of 80,000 | 177 |
| A node returns empty, and copies 28 s of history | 200 | 0 of 90,000 | 214 |
| `dense`, three kills | 150 | 0 of 54,000 | 209 |
| `dense`, six kills | 200 | 0 of 128,000 | 212 |
| The same, with two test workers on those cores at first | 200 | 1,550 of 128,000, all in the first 21 s | 420 |
| With a node down: a lower budget, the `dense` bundle, and ten more intersections | 150 | 75, 0 and 0 of 36,700 | 281, 193, 205 |
| `benchmarks/maintenance.py --kill-at "site update-poles"`, in one zone and without loss | 50 | 0 in 17 commands | 132 |

**Still open.** The 75 are one frame of one shard, 6 s after the change of the bundle and 1 s before the addition. That run kept no trace, and the two traced ones had no late frame.
A change of the bundle takes one step of 45 to 51 ms per shard of 75 intersections. No part dominates it: the announcements to 300 poles, the new settings, the sensor sets and the first plan.

**Not shown.** The copy was small, so it says little about one of days. None of these runs used separate machines, whose steal time caused most of the earlier lateness.

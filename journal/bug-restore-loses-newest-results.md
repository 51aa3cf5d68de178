# `restore_beside`, `power_failure`: one disk cannot prove its newest decision (open)

**Found by** compound schedules, which a model classified: 51 of 10,000 from seed 93000000. [An earlier entry](bug-indistinguishable-disk-states.md) has the cause.
A voter notes a decision only with its next vote, 100 ms later. If the other voter is destroyed, a copy from that interval holds a vote that may have lost.

**What a fix needs.** Two disks must hold the decision before any replica delivers it, and that replica must know so. This takes a whole round trip after the proposal, instead of half of one.

## Wait for a second fsync on two nodes

`experiments/saved_decisions.patch` makes every replica write each decision and tell the others. The live stream waits for two of them; reads do not wait yet.
All 200 schedules of the test pass. `benchmarks/distance.py`, seed 201:

| Version | Round trip, ms | Median, ms | Slowest, ms | Late |
|---|--:|--:|--:|--:|
| Unchanged | 0 | 43 | 139 | 0 |
| Patch | 0 | 47 | 146 | 0 |
| Unchanged | 60 | 103 | 213 | 0 |
| Patch, with the present closes and standby | 60 | 136 | 280 | 120 |
| Patch, with earlier closes and takeovers | 60 | 136 | 221 | 0 |

The deadline holds in the last row, but commoner cases break:

- With a round trip of 60 ms and a radio delay of 90 ms, a single failure makes frames abstain. Seven cases of `test_frame_timing.py` fail.
- A frame takes nine more inputs. A half-loaded group has 183 late frames of 600, where its test allows 89, and another group does not recover from an overload.

## Write the decision at once, without waiting for it

`experiments/expedited_manifests.patch` makes each voter write its manifest as soon as it learns the decision, unless its worker is busy or its disk slow. That shortens the interval
to one fsync, and doubles the writes to the vote log. Of 1,000 schedules with a destroyed node, none fails instead of 30. The tests of both known issues pass, although the bug remains.

It is not applied. The extra writes change the random delays of every schedule, so the regression seeds no longer play their cases, and seed 84004605 then hits `unmarked_snapshots`.
Applying it means replacing those seeds, and measuring the deadline on real disks.

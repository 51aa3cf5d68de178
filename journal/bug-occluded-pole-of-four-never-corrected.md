# Under occlusion, one wrongly surveyed pole of four stayed uncorrected (partly open)

**Found by** a tester model, on real processes. Four poles saw a two-way street, and each lost each car in 35% or 50% of its 6 s periods. One was surveyed 4 m off, across the lanes.
In 3 scenes, selected from 20, it was neither corrected nor reported after 60 s. Complete results had 319 false cars per 724 real ones.

**Cause.** A regression of [agreement per pair](bug-parallel-streets-shift-correct-poles.md). The agreement of the three correct poles used to exempt the correction from the test on past traffic.
Under occlusion, that test needed 24 tracks of a single pair of poles within a minute.

**Fix.** Poles that have agreed see the same road users, so their contradictions measure the occlusion.
Pairs with at most three times that ratio now add up their matched samples, if their tracks stay together and no pair refutes the correction. Without measured occlusion, nothing changes.

| Rule | Unreported after 60 s, of 20 scenes | Slowest of the others |
|---|---|---|
| Before | 7 | 50 s |
| Pooled track support of 8 | 1 | 60 s |
| Pooled sample support of 24 | 0 | 56 s |
| Pooled sample support of 15 (chosen) | 0 | 48 s |

In 30 more scenes, which played no part in the choice, the unreported ones fell from 15 to 0, and the slowest took 44 s. These scans record only the first report.
On real processes, two of the tester's three scenes are corrected, and 92 false cars remain, all in the third.

**Cost.** Two more replays for each agreed pair when a correction is tested, which was not timed.
With correct surveys and 15% to 50% occlusion, the same scenes get a wrong first report before and after: 10 of 96 with adjacent lanes, and 9 of 18 with parallel streets.

**The third scene** stayed uncorrected because the occlusion was the lower ratio of a pair's two directions, and was compared with the higher one. Both are now the higher.
The 9 scenes with parallel streets had one occluded pole alone on its street; see cause 8 of [that bug](bug-parallel-streets-shift-correct-poles.md).

**Still open.** In 1 of the 50 scenes, the first report named a correct pole. That scene was not run again.

**Tests.** `tests/fusion/test_occluded_poles.py`.

# One turned sensor of a pole without partners misplaced road users without a flag

**Only the test of a knocked pole remains, so the case without a knock is open.** The search for a turn made healthy poles doubtful, as a tester model showed on real processes.
People who walk to the pole's corner are turned copies of each other, and so are the branches of a fork that get 30 s of green in turn. Our 50 healthy lone poles had had neither, and none was named.
The search is in `experiments/turned_paths_and_other_traffic.patch`, and the figures below include it. The remaining test ignores road users under 3 m/s.

**Found** by a model in layout 5047, where a camera's turn was corrected as a knock of the whole pole. That was the rarer case: in 31 of 36 new scenes there was no knock, and nothing was reported at all.

**Cause.** Only other poles could vote on a single sensor. A lone pole recorded the paths of its road users, but used them only to choose between two poses for the whole pole.

**Fix.** A lone pole now has one alternative pose, with evidence per wedge of bearings (`turned_paths.py`). While it is knocked, that is its accepted pose. Otherwise it is a turn that puts four of its newest path points on older ones.
The pole is doubtful while road users fit only the alternative. Tokens do not name their sensor, so no correction is possible. A turn of the whole pole that shows no jump is flagged in the same way.

A path's position and its direction each give the turn, which separates it from a new lane:

| Version | Healthy lone poles that became doubtful in 150 s, of 24 |
|---|---|
| The direction may differ by 4°, and turns count from 3° | 9. All had 3 to 5°, under which a parallel lane fits. |
| It may differ by at most 0.4 of the turn, and an unturned direction counts against | 0 |
| By half of the turn (chosen) | 0 of 12; it found no more turns. |

Traffic on the original path refutes a turn, unless the pole also reports its turned copy. The new paths then become references, so a fork in the road is tested only once.
After a repair, two scenes became doubtful again, from paths that the turned sensor had recorded. The end of a doubt therefore clears all paths.

Seeds 200 to 205, with 0.1 and 0.3 m of noise, were used for these choices. The sensor turns at 40 s. Cells are missed, false and misplaced objects per 100 road users in results without a flag.

| Sensor and turn | 40 to 70 s, before | Now | 70 to 100 s, before | Now |
|---|--:|--:|--:|--:|
| Half of the view, 5° | 29 | 14 | 33 | 8 |
| −10° | 73 | 26 | 78 | 0 |
| 20° | 74 | 34 | 74 | 5 |
| A camera beside a radar, 5° | 38 | 32 | 40 | 34 |
| −10° | 75 | 20 | 90 | 2 |
| 20° | 92 | 6 | 92 | 0 |

From 10°, the flag comes after 5 to 20 s, or 35 s in 2 of 24 scenes. It ends 5 to 50 s after the repair.

**Tests.** `tests/fusion/calibration/test_lone_poles.py`, also across a failover and a restart of all replicas.

**Cost.** A doubtful lone pole observes nothing, so its zones call. Plans have format 7, and carry the test's state; those of format 6 are still read.
Paths show a change, but not which side of it is right. If a sensor was turned while they were recorded, its repair makes the pole doubtful until its survey changes. That happened in 1 of the 36 scenes.

**Open.** At 5°, 1 of 6 halves and 5 of 6 shared views are missed. In a shared view, fusion probably joins the two copies, whose direction is then only half turned. That is part of `with_one_sensor`.

# An intersection got one grant in three frames

**Found by** a tester model that decrypted the grants on the wire (`core/floor-gives-one-grant`): 0.5 to 0.7% of the windows had one grant instead of two.

**Cause.** Two grants in one frame satisfy the floor of the next two frames. The frame after those then lacks two, but the allocation opened at most one pole per intersection for the floor.

**Options.** Each cell is the mean accuracy, and the short windows of 62,400, over 12 replays of 25 intersections (seeds 8110 to 8115 and 8120 to 8125). Windows were counted without loss, and accuracy with it.
Any change of a plan moves one replay's accuracy by up to 5 points at the smallest budget and about 1 at the largest, so only the last column separates the options, and weakly.

| Mbit/s | 0.10 | 0.12 | 0.15 | 0.25 |
|---|---|---|---|---|
| Before | 62.2, 0 | 81.7, 11 | 89.7, 29 | 95.6, 312 |
| Allow no two consecutive frames without a grant | 63.2, 0 | 80.4, 0 | 90.0, 0 | 94.8, 0 |
| Open as many poles as are missing (chosen) | 64.0, 0 | 80.2, 0 | 89.8, 0 | 95.7, 0 |

The chosen one changes only the plans that broke the floor. Both options lost 1.3 to 1.5 points at 0.12 Mbit/s and gained as much at 0.10, which we take for noise.

A new owner knows no earlier grants, so it would have opened two poles everywhere and spent its first frame on headers. It opened one, so the window across a takeover was short wherever the last two plans had skipped an intersection.
Nine kills at fixed times did not show that; a test that kills the owner just after two such plans did at once. A standby now keeps the rows of the last three decided plans, and gives them to its planner when it takes over.
That costs a list per plan and changes no format. The test is `tests/sector/test_failover_grants.py`.

**Two tests of one seed each failed after the change,** and we compared both versions on more seeds before replacing them.

| | Before | After |
|---|---|---|
| Abstains of 1,500 at 0.25 Mbit/s, seeds 9001 to 9012, and 1 to 8 | 88 and 39 in all; 2 to 17 per seed | 87 and 42; 2 to 18 |
| Seeds that exceed the test's limit of 7, of those 20 | 7 | 5 |
| Poles turned by 15° that are reported within a second, on those seeds | 83% | 83% |

In 6 of the 60 calibration runs before the change, and 5 after it, a healthy pole was reported for a while or a moved one was not reported at the end.

**Test.** `tests/planner/test_grant_floor.py`, which was an expected failure.

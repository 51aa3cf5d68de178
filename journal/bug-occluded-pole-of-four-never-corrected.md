# Under occlusion, one wrongly surveyed pole of four stayed uncorrected (open)

**Found by** a tester model, on real processes. Four poles saw a two-way street, and each lost each car in 35% or 50% of its 6 s periods. One was surveyed 4 m off, across the lanes.
In 3 scenes, selected from 20, it was neither corrected nor reported after 60 s. Complete results had 319 false cars per 724 real ones.

**Cause.** A regression of [agreement per pair](bug-parallel-streets-shift-correct-poles.md). The agreement of the three correct poles used to exempt the correction from the test on past traffic.
Under occlusion, that test needs 24 tracks of a single pair of poles within a minute.

**Test.** `tests/known_issues/test_occluded_poles.py` is expected to fail.

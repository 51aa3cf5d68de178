# Calibration laid one lane on the next

**Found by** a tester model. Two correctly surveyed poles each saw one lane of an approach. Within 5 to 52 s, one was "corrected" by 3.3 m, and cars merged.

**Cause.** A pole counts as seeing everything nearer than its furthest sighting, so the other lane looked like a
[contradiction](bug-healthy-poles-recalibrated.md). Two cars that drove side by side for a few seconds then sufficed for a correction.
In the same way, a car and one 2 s behind it in the other lane were taken for a latency.

**Fix.** If a correction rests on one street, its poles have never agreed, and no other intersection suggests it, it must match three quarters of
240 m of travel. A platoon counts as one car: counting each failed at the first green, when two queues start alike.
Between two poles that have never agreed, a latency must keep an object within half a lane.

**Tests.** `test_poles_that_watch_adjacent_lanes_keep_their_survey` and `test_wrong_survey_on_one_street_is_reconciled` in
`tests/fusion/test_invented_corrections.py`.

**Cost.** Where the poles share only one street, a wrong survey is corrected after 28 to 74 s of signal traffic, instead of about 5 s.
Meanwhile a pole can be reported as late.

**Limits.** Views that overlap in part count as agreeing. The record of agreement is not handed over to a new owner.

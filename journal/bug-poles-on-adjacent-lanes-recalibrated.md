# Calibration laid one lane on the next (open)

**Found by** a tester model. Two correctly surveyed poles each saw one lane of an approach. Within 5 to 52 s, one was "corrected" by 3.3 m, and cars merged.

**Cause.** A pole counts as seeing everything nearer than its furthest sighting, so the other lane looked like a
[contradiction](bug-healthy-poles-recalibrated.md). Two cars that drove side by side for a few seconds then sufficed for a correction.
In the same way, a car and one 2 s behind it in the other lane were taken for a latency.

**Attempt.** A correction that rested on one street, for poles that had never agreed, had to match three quarters of 240 m of travel, with a
platoon counted as one car. A latency between such poles had to keep an object within half a lane. That passed the tester's script.

**Why it was undone.** Another tester model found (one-street-pole-stays-uncorrected) that a wrong survey on one street then stayed uncorrected for up to 65 s with cars, and for
over 85 s with pedestrians. Road users were published twice, or the pole was excluded. The next attempt could apply the rule only to
vehicles under a hypothesis that shifts them sideways by about one lane.

**Tests.** `adjacent_lanes` in `tests/known_issues/test_calibration.py` is expected to fail. `test_wrong_survey_on_one_street_is_reconciled` guards the opposite case.

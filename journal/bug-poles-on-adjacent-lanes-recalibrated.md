# Calibration laid one lane on the next (partly open)

**Found by** a tester model. Two correctly surveyed poles each saw one lane of an approach. Within 5 to 52 s, one was "corrected" by 3.3 m, and cars merged.

**Cause.** A pole counts as seeing everything nearer than its furthest sighting, so the other lane looked like a
[contradiction](bug-healthy-poles-recalibrated.md). Two cars that drove side by side for a few seconds then sufficed for a correction.
In the same way, a car and one 2 s behind it in the other lane were taken for a latency.

**First attempt.** A correction that rested on one street, for poles that had never agreed, had to match three quarters of 240 m of travel, with a
platoon counted as one car. A latency between such poles had to keep an object within half a lane. That passed the tester's script.

**Why it was undone.** Another tester model found (one-street-pole-stays-uncorrected) that a wrong survey on one street then stayed uncorrected for up to 65 s with cars, and for
over 85 s with pedestrians. Road users were published twice, or the pole was excluded.

**Fix.** A wrong survey was also wrong before its correction was proposed, so the correction must match past traffic too. Until two poles
of an intersection have agreed, `history.py` keeps a minute of samples. A correction or a latency is rejected if it leaves road users unmatched
in both poles' views. Least squares, which slowly pulled two queues together, is suspended by the same test.

**Result.** Both testers' scripts pass. In virtual time, 87 of 88 sites with separate lanes kept their survey for 90 s.

**Cost.** About 60 kB per pole. The first correction between two poles that have never agreed waits for about 5 s of moving traffic, or 14 s if it shifts
vehicles sideways. Such a shift took 8 to 35 s in light traffic. Road users are published twice until then.

A correction that the first 14 s of traffic support, as at the one other site, is [withdrawn](calibration-review.md) when later traffic refutes it.
Until then, no data separates it from the correction of a wrong survey.

**Still open.** Lanes with identical traffic are joined, as `test_lanes_whose_vehicles_all_drive_side_by_side_keep_their_survey` shows. No fix is possible while it is identical: the tokens
equal those of one lane and a wrong survey. With 30 s of identical arrivals, 12 of 12 sites were joined, for 19 to 73 s of 90. The samples do not survive a takeover.

Later finds in this check: [partial uploads](bug-partial-uploads-move-correct-poles.md), [a pole that is off](bug-third-pole-off-disables-history-check.md), [occlusion](bug-occlusion-blocks-first-correction.md),
[drift](bug-adjacent-lanes-unreported-drift.md), [parallel streets](bug-parallel-streets-shift-correct-poles.md) and [pavements](bug-pavements-laid-on-each-other.md).

**Tests.** `test_poles_that_watch_adjacent_lanes_keep_their_survey`, and `test_wrong_survey_on_one_street_is_reconciled` for the opposite case.
`test_adjacent_lanes_whose_first_vehicles_drive_side_by_side_end_with_their_survey` shows the withdrawal.

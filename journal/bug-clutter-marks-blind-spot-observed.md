# Clutter marked a blind spot as observed

**Found** by a tester model. `perception/clutter-marks-blind-spot-observed`: after two minutes of rain, 630 of 956 hidden car positions were claimed. Now 0.

**Cause.** Any object that was published for a second vouched for its block for ever.

**Fix.** Only an object that was reported while it travelled 4 m makes its poles witnesses, also of its last four cells before that.

**Tests.** `test_false_detections_that_stay_in_place` in `tests/sector/test_coverage_basis.py`.

**Cost.** Ground with only parked objects stays provisional. A false track that moves 4 m and is published still vouches.

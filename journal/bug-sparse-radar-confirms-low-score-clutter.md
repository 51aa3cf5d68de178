# One radar return a second confirmed a camera's clutter

**Found by** a tester model, on real processes. Clutter with a score of 0.36 was published over 0.5 and raised alarms.
It was a regression of the [agreement rule](bug-low-score-reflection-published-as-car.md).

**Cause.** The rule counted sensors, but measured their steadiness per pole, so the camera's steadiness counted for the radar.

**Fix.** A pole counts as two sensors only if over two thirds of its uploads for the slot have tokens of both.

**Cost.** A pole sends such standing candidates about every third frame, and rarely both in one. So an object that only one pole's camera and radar
report, both steadily with 0.4, stays below 0.5, as it did before the agreement rule: known issue `both_sensors`. Confirming it needs misses per sensor.

**A failed attempt** also counted an upload as joint if the previous one had the other sensor's token. The steady pedestrian then alternated between published and absent,
and so did a candidate in only every third radar image, which is this bug again. It was not kept.

**Test.** `test_sparse_radar_returns_confirm_no_low_score`.

# A removed sensor's ground stayed observed

**Found** by a tester model. `perception/removed-sensor-stays-observed`: after a camera was removed and its agent restarted, 1,747 of 1,747 car positions were absent from results that claimed to observe them. Now 0.

**Cause.** A map named poles, and nothing ever withdrew an entry while all poles worked.

**Fix.** A pole's witness bits are cleared with each run of its agent and each revision of its declaration. `NoView.UNUSED` for a sensor that has reported a token starts a revision. Counting empty images too made replays send fragments, which the simulator's radio could not account for; now it can. See [the design](coverage-basis.md).

**Tests.** `test_restart_without_a_sensor`, `test_sensor_that_is_taken_out_of_service` and `test_change_of_key_keeps` in `tests/sector/test_coverage_basis.py`.

**Cost.** After any restart of an agent with an undeclared sensor, the ground that only it covers is provisional until traffic returns. A sensor that is narrowed or masked without a restart is still not noticed.

## A mask that changes while the detector runs

This is open for external detectors without `field_of_view_m`, as the expected failure `running_detector_masks` shows. A mask over a lane gives exactly the lines of a lane without traffic, so only an expiry of the witnesses could withdraw it.
We calculated that and did not build it: with random arrivals and an expiry of 5 minutes, a zone with 10 road users an hour would call needlessly for 43% of the time, and with an hour's expiry the mask would go unnoticed for that hour.

# A removed sensor's ground stayed observed

**Found** by a tester model. `perception/removed-sensor-stays-observed`: after a camera was removed and its agent restarted, 1,747 of 1,747 car positions were absent from results that claimed to observe them. Now 0.

**Cause.** A map named poles, and nothing ever withdrew an entry while all poles worked.

**Fix.** A pole's witness bits are cleared with each run of its agent and each revision of its declaration. `NoView.UNUSED` for a sensor that has reported a token starts a revision. Counting empty images too made replays send fragments, which the simulator's radio could not account for; now it can. See [the design](coverage-basis.md).

**Tests.** `test_restart_without_a_sensor`, `test_sensor_that_is_taken_out_of_service` and `test_change_of_key_keeps` in `tests/sector/test_coverage_basis.py`.

**Cost.** After any restart of an agent with an undeclared sensor, the ground that only it covers is provisional until traffic returns. A sensor that is narrowed or masked without a restart is still not noticed.

## A mask that changes while the detector runs

This is open for external detectors without `field_of_view_m`, as the expected failure `running_detector_masks` shows. A mask over a lane gives exactly the lines of a lane without traffic, so only an expiry of the witnesses could withdraw it.
We calculated that and did not build it: with random arrivals and an expiry of 5 minutes, a zone with 10 road users an hour would call needlessly for 43% of the time, and with an hour's expiry the mask would go unnoticed for that hour.

**A measured attempt** (`experiments/mask_detection.py`). A mask that cuts a lane does leave a sign: vehicles no longer reach the next cell. That does not depend on the volume of traffic. We linked adjacent 4 m cells that had shared nine tenths of their vehicles, and reported a link after several misses in a row.
The data are 40 minutes of 16 simulated poles, with a random mask after 20.

| Misses in a row | No mask: poles reported | A disc of 6 m radius | A sector of 60° |
|---|---|---|---|
| 5 | 1 | 4, after a median of 500 s | 8, after 76 s |
| 10 | 0 | 2, after 690 s | 8, after 150 s |
| 20 | 0 | 1, after 580 s | 7, after 400 s |

It is not in the agent. Without false reports it finds 10 of 32 masks, minutes late, and it cannot find one over a whole lane. A report could only clear all of the pole's witnesses, so that each quiet zone calls until its next road user.
A parked truck or dusk would presumably do that too, and these data have neither.

# One turned sensor of a pole was never named

**Found** by a tester model. `perception/one-turned-sensor-stays-verified`: with one of two cameras turned by 8°, 600 of 600 results were `relative`, with 5,418 false objects for 15,253 true ones. Now the pole is excluded, and none is false or missed.

**Cause.** Every test was per pole, and the correct sensor's matches outweighed the other's misses.

**Fix.** `turned_sensors.py` counts, by bearing, the partners' road users that the pole reports at one wrong angle or lag. See [the design](single-sensors-and-repairs.md).

**Tests.** `tests/fusion/calibration/test_turned_sensors.py`.

**Cost.** The pole's correct sensors are excluded too, so what only they see is unobserved. A turn of about 5° or less, or a lag over 0.75 s, can still go unnamed. Calibration's CPU time did not change measurably: 0.017 ms per result.

# A slow camera lost its cars beside a faster sensor

**Found by** a model that tested the [recovery of a camera](bug-call-dropped-when-blind-pole-recovers.md). A pole had a 2 Hz camera and a
10 Hz radar that saw nothing, like the other three poles. Complete results missed 310 of 400 moving cars, and a waiting car for good.

**Cause.** `compute_step_odds` joins a vehicle's first two sightings, but not if the pole has reported the first as still present.
The radar's uploads do report that between the camera's images, so every image started a new slot.

**Fix.** Such a report rules out only tokens with another index. Now 14 of 400 are missed, as without the radar.

**Test.** `test_fast_radar_on_its_pole_does_not_keep_a_slow_camera_from_confirming_cars` in `tests/pole/test_sensors.py`.

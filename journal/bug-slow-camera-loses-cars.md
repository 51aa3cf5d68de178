# Vehicles that moved far between two images were lost

A tester model found that 46% of the cars were absent at 2 Hz. The same happened at 33 m/s and 5 Hz.

A new slot has no velocity, so its second sighting lay outside the search radius, or lost against a birth. `fusion/first_steps.py` now joins a pole's first two sightings up to 45 m/s, and the grid's reach grows with speed.

The new test showed a second bug. A deferred slot is extrapolated at the start of a frame. If a radial speed then ended the deferral, the filter predicted that frame again: 3.8 m at 38 m/s. The modes now coast only over skipped frames.

Tests, in `tests/fusion/test_detection_sweep.py`: `test_vehicles_that_move_far_between_images_are_tracked` and `test_fast_vehicle_is_not_advanced_twice_when_a_radial_speed_ends_its_deferral`.
The first allows 4% of errors, because such a vehicle enters the result after two or three images.

# A starting car hit a pedestrian without a timely alarm (open)

**Found by** a tester model, on real processes. One 10 Hz camera with 0.1 m of noise saw a car start at 2 m/s², 4 m from a standing pedestrian.
6 of 20 collisions had no alarm, and the others had it for 0.1 to 0.2 s. Four poles gave 0.5 to 0.7 s. Before [the limit of 0.8](bug-collision-without-alarm.md), 4 of 5 had none.

**Cause** (inferred). With one pole, the estimated speed lags the start, so the sampled probability stays low until the last frames.

**Test.** `test_starting_car_that_one_pole_sees_has_an_alarm_before_it_hits_a_pedestrian` is expected to fail.

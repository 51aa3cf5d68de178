# A weak standing detection is published late after a start

**Found by** a tester model (K10). After all replicas had restarted, a car that one of three poles scored 0.6 took seconds to appear, and one of four collisions with it had no alarm.

**Cause.** A sensor is assumed to have a transient false source every 29 s until it has run for long without one. That outweighs the rate at which standing road users appear.
On four seeds, the car takes 1.2 to 1.7 s if it appears 5 s after a start, about 1 s after 10 to 15 s, and up to 0.5 s after a minute.

**Attempt.** With `prior_transient_rate` at 0.01 instead of 0.035, it took at most 0.4 s at any time. At 0.012, the error of 56 external scenes changed only from 2.83 to 2.86%, and one of 2,600 tests failed:
seed 4 of `test_cameras_that_report_the_near_side_duplicate_no_vehicle`. There, a bus's corrected boxes and its axis amplify each other's errors (`near_corner_of_long`), so its slot swings by a metre across the lane,
and any change of the first existence decides whether it stops turned. Four other seeds of 24 fail with either prior. Ignoring a velocity across the trailing point's course left 12 turned results instead of 78, but added 42 false objects.
I kept the old prior. Lower it once that swing is fixed. Saving the statistics to disk was not tried.

**A second attempt, undone.** With 0.01 that seed passed in the usual build, and had 65 turned results in the build with bounds checks, which rounds differently. One wrong box gave a stopping vehicle a sideways
velocity of over 3 m/s, and it kept that course as its heading. Ignoring such a course again made the scene worse: 73 false and 35 missed objects. The lower prior also published more transient sources,
5.0 instead of 4.5 per 100 in the first 30 s of `benchmarks.detection_recording`, and raised the error of 81 external scenes from 2.8 to 2.9%. The prior is 0.035 again.

**Test.** `test_weak_standing_car_is_published_within_0_6_s_after_a_start`, which is expected to fail.

**Fixed** once [near-side boxes](bug-near-side-of-long-vehicles.md) no longer swung: the prior is 0.015, and the test is in `tests/sector/test_weak_standing_cars.py`.
It costs false objects in the first half minute after all replicas restart: 4.5 and 5.4 per 100 instead of 3.9 and 5.0 on two of `benchmarks.detection_recording`'s recordings, and 34 instead of 29 on one run of unfitted PETS.
The error of 50 external scenes went from 2.26 to 2.30%.

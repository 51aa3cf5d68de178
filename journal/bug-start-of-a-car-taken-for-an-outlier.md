# The start of a car was taken for an outlier

**Found by** a model, with a slow, delayed camera beside a prompt one: 69 of 500 positions were absent or over 1 m off.

**Cause.** A resting slot's covariance is that of its rest mode, so a slow camera's first tokens after a start were weighted down as
outliers. The slot also stayed deferred, and lost its car.

**Fix.** For the detections of a slow sensor, the outlier test allows a vehicle 0.6 m per second between two images. A surprising position ends a deferral.

| Change | Missed of 500 |
|---|--:|
| The end of the deferral alone | 59 |
| An allowance of 1 m/s alone | 26 |
| Both, with 0.5 to 3 m/s | 15 |
| No deferral, and almost no outlier test, correlation or position variance | 1; not kept, since it suits only precise sensors |

At first, the allowance also applied at 10 Hz. That changed which seeds of `test_parallel_streets.py` briefly report a healthy pole as
misaligned: 201 joined 197, 198 and 208.

**Cost.** With 3% of detections displaced by 2 m, misplaced objects rise from 263 to 282 of 333,427, with 22 alarms either way. On 60 other sites, alarms were
30 without the allowance, 44 with 0.5 m/s and 27 with 1 m/s. These figures include the allowance at 10 Hz.

**Still open** (`enter_the_field`). About 3% of the positions are over 1 m off, and the test allows 1%. The unfitted bundle assumes several times this sensor's noise.

**Test.** `test_start_of_a_car_between_slow_images_is_no_outlier`.

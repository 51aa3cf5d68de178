# A starting car hit a pedestrian without a timely alarm (open)

**Found by** a tester model, on real processes. One 10 Hz camera with 0.1 m of noise saw a car start at 2 m/s², 4 m from a standing pedestrian.
6 of 20 collisions had no alarm, and the others had it for 0.1 to 0.2 s. Four poles gave 0.5 to 0.7 s. Before [the limit of 0.8](bug-collision-without-alarm.md), 4 of 5 had none.

**Cause,** traced in virtual time. The filter follows the start late. It treats a sensor's errors as correlated over 0.24 s, and estimates a resting slot only in every third frame.
On two traced seeds, its speed jumped by 1.6 and 2.1 m/s in one frame, about 0.5 s before the contact, with a false sideways velocity of 1 m/s. The geometric probability
then reached only 0.78, below the 0.8 that the pair network cannot lower, and the network lowered it to 0.2. Without the networks, 4 of 8 collisions still had no alarm.

**Attempts, which failed.** They changed the filter's defaults for detections, with `resting_period_frames` 1. Each row has 24 seeds of the test's scene.

| `position_correlation_s` | No alarm | Mean duration of the alarm before the contact, s | The two tests below |
|---|--:|--:|---|
| Unchanged product | 19 | 0.02 | pass |
| 0.1 | 4 | 0.15 | pass |
| 0.05 | 0 | 0.23 | fail |
| 0.02 | 0 | 0.26 | fail |

At 0.02, 2 of 329 related tests fail. `test_adjacent_pedestrian_and_cyclist_stay_published_while_they_wait` loses the pedestrian, and
`test_random_site_with_misses_and_clutter_publishes_its_traffic[71002]` publishes false objects. At 0.05 and 0.1, only those two were run.
Every value that removed the misses thus caused other wrong answers, and the alarm still covered only a quarter of the hazard's 1 s. None was kept.

On 8 seeds, no single change removed the misses: 6 remained with `resting_period_frames` 1, 1 with `position_correlation_s` 0.02, 2 with `position_variance_scale` 0.2, and 8 without the outlier test.
Estimating each sensor's correlation time from its tokens, and fitting the networks on detection lists, were not tried.

**Test.** `test_starting_car_that_one_pole_sees_has_an_alarm_before_it_hits_a_pedestrian` is expected to fail.

# Alarms from detections: learned noise, and geometry instead of the pair network

## Problem

Seven known issues were missed or false alarms from detection lists, and three rules already
overruled the pair network for them. Tracing the slots showed two causes.

- **The filter did not know the sensor's noise.** The shipped bundle assumes 0.4 to 1.2 m, and only ever raised that for a single pole.
  With a 0.1 m camera, a starting car stayed in the rest mode for 1.4 s and 1.9 m, and a turn outlasted its end by 1 s.
- **The pair network was fitted on feature tokens.** It dismissed noisy head-on collisions and raised safe stops.

## Method

Fusion's inputs were recorded once, through real agents and the planner, and replayed with each change.
"Suite" is the scenes with correct surveys among tuning seeds 0 to 129 of an external generator of 45 s scenes, with 109 collisions.
Its figures are the collisions warned 0.5 s ahead, and the false alarms an hour. One collision is 0.9 points, and one false alarm
about 0.9 an hour. The other columns count alarms in the scenes of the tests, over 10 or 20 seeds: more is better, except for left turns.

| Step | Suite | Start, one pole, of 20 | Noisy head-on, of 20 | Start at 2 Hz, of 40 | Graze, of 10 | Left turn, of 20 |
|---|---|--:|--:|--:|--:|--:|
| 0.3.0 | 85%, 66 | 3 | 14 | 38 | 10 | 19 |
| A learned scale of the noise, downwards only | 85%, 70 | 13 | 14 | 38 | 8 | 11 |
| Also upwards, with a correlation time of 0.1 s | 88%, 66 | 20 | 20 | 36 | 4 | 9 |
| And the geometry instead of the network | 87%, 59 | 20 | 18 | 38 | 10 | 4 |
| The existence model alone | 87%, 87 | 4 | 20 | 39 | 9 | 20 |
| The existence model and the noise scale | 89%, 66 | 20 | 20 | 36 | 4 | 12 |
| All three | 89%, 48 | 20 | 20 | 38 | 10 | 5 |
| With the limits below, and a false alarm cost of 2.8 | 89%, 41 | 20 | 20 | 38 | 10 | 9 |

On new seeds 2000 to 2047, in whole runs, the 35 scenes with correct surveys have 94% of their collisions warned, as in 0.3.0, and 44 false alarms an hour instead of 77.
The two real recordings have no alarm, before or after. These figures include the existence model and the new calibration.

## The noise scale

Each sensor's scale follows the logarithm of its innovations' Mahalanobis distances. It applies only in the motion filter, because
association must still allow for the sensor's lasting offset. On half of the suite, it lowered the RMS velocity error of moving vehicles
from 0.68 to 0.65 m/s, of walkers from 0.40 to 0.36, and of standing road users from 0.19 to 0.17.

- An expected distance of 0.6, 1.0, 1.4 and 1.8 gave the starting car an alarm in 3, 13, 20 and 20 runs. At 1.8 all velocities were worse.
- Also learning how fast the errors change, as for feature tokens, gained nothing, so detections no longer do.
- **It broke three kinds of scene that the suite lacks.** In crowded queues at 5 Hz, distant cars taught a scale that was far too small for near ones, whose velocities then jumped by 3 m/s:
  0.55% of them faced the wrong way. The filter's variance now stays above a share of the sensor's scatter. A share of 0.25, 0.35, 0.5 and 2 left 26, 0, 0 and 0 such objects of 37,022,
  and a false alarm in 5, 9, 13 and 18 of 20 left turns; 0.35 was chosen. At 2 Hz, false objects among fast cars rose from 0.9 to 1.5%, and lost uploads dropped pedestrians,
  so tokens more than 0.42 s apart teach nothing.
- The slot network still helps: without it the velocity error is 0.74 instead of 0.65 m/s.
- Five changes of the motion modes' parameters moved that error by at most 0.01 m/s. None was kept.

## The score

My first guess was that the sampled probability of an overlap would simply beat the network. It did not. With 0.3.0's objects and a threshold of 0.7, it warned of 95% of the collisions
with 378 false alarms an hour, and at 0.85 of 86% with 155. Half of those involved a false object. It became competitive only with the right noise and calibrated existence.

| Variant, with the existence model | Suite |
|---|---|
| Both existences times the overlap | 91%, 61 |
| Also discounted by each member's position variance | 90%, 44; no graze has an alarm |
| And boxes 0.3 m larger | 90%, 56 |
| Instead, 0.4 times the position deviations (chosen) | 91%, 42 |
| Instead, no position deviations | 91%, 50 |

Advancing the speed by 0.2 s of the acceleration gives starts 0.1 s more warning. Without a limit of 3 m/s², a noisy radar then gave standing cars alarms. Penalties for turning, braking, uncertain speed, young slots
and low closing speeds, a threshold that depends on the time to collision, and shorter horizons all only moved along the same curve.
The false alarms that remain are nearly all between real road users, while the filter lags a stop or a turn.

## Takeovers

[The earlier attempt](bug-takeover-weakens-alarms.md) had found both causes. The slot network no longer learns that a detected slot was seeded.
A seeded heading counts as measured until tokens have come for 0.7 s without one, so sensors with headings keep theirs; discarding all of them had caused that attempt's false alarms.
A seeded velocity has a deviation of 0.5 m/s instead of 0.14.

| Alarm frames before a graze 2.5 s later | No event | Failover | Removed intersection |
|---|--:|--:|--:|
| With the network's inputs for seeded slots | 11 | 0 | 8 |
| Without them | 11 | 11 | 11 |

With a takeover every 3.7 s, the suite has 81% and 53, against 79% and 92 in 0.3.0. Starts at 2 Hz then have an alarm in 28 of 40 runs, against 30.

A takeover 1.4 s before a graze still left 0.4 s of warning instead of 1.2, and one at the end of a left turn caused a false alarm in 20 of 20 runs.
In 0.3.0 those were 1.1 s and 4 of 20. [A later entry](late-takeovers.md) has the causes and the fix.

## What the sensors force

`experiments/reference_alarms.py` runs a constant-acceleration Kalman filter that knows the noise, the association, the sizes and the other road user's true motion.

| Jerk density, m²/s⁵ | Left turns with a false alarm | Starts at 2 Hz without an alarm | Misplaced at 3 Hz and 0.5 m |
|---|--:|--:|--:|
| 0.03 | 100% | 5% | 3.4% |
| 0.3 | 100% | 1% | 4.1% |
| 3 | 99% | 0% | 11.2% |
| 10 | 92% | 3% | 18.6% |
| 30 | 80% | 8% | 28.4% |
| 300 | 70% | 88% | 52.2% |
| The service | 45% | 5% | 3.0% |

No setting of it matches the service on left turns or on misplaced objects. For starts at 2 Hz the case is weaker: a setting that alarms in every left turn misses none.
Such a car is published 1.33 m behind at worst, in the mean of 32 starts, and once 2.16 m; 0.3.0 had 1.24 and 1.97 m.
The filter is a reference and not a bound, so a better motion model may still lower all three.

## Conflicts in the field world

Feature tokens keep the pair network, and nothing here changes their alarms. The cost of a false alarm is now a parameter of the bundle. At 1.5 it
finds 90% of the conflicts, but with half as many false alarms again ([the table](alarms.md#options)), so the default stays at 2.5 and the known issue stays open.

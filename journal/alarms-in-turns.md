# Alarms from detections: deviations that include the filter's lag

## Problem

Half of the left turns of a test caused a false alarm, and some hard starts at 2 Hz had no alarm.
[A learned model](one-hazard-model.md) had improved the suite, but failed six tests.

## Method

Fusion's inputs were recorded for the 107 scenes with correct surveys among tuning seeds 0 to 129, which have 109 collisions, and for the tests' scenes.
A NumPy copy of the score reproduced every count of the kernel, and tried about 45 variants at a second each.
The variants were chosen on these scenes, so their figures are optimistic.

## Causes

A script classified each false alarm by the true states at its start.

| Cause | Before, of 47 |
|---|--:|
| A member turns, and its course is 5 to 30° off | 17 |
| Another error of over 1 m/s or 15°, often just after a turn | 10 |
| Errors of position or size, mostly in adjacent lanes | 10 |
| A member brakes, and its speed is up to 2 m/s too high | 9 |
| A false object | 1 |

So three quarters came from a lag that the filter's own deviations do not show. The yaw rate does not show it either, because it lags too.
The angle between the velocity and the course from the trailing point does, both in a turn and after it.

## Variants

| Variant | Warned, of 109 | False alarms | Left turns with an alarm, of 20 | Starts with an alarm, of 48 |
|---|--:|--:|--:|--:|
| Before | 99 | 47 | 9 | 46 |
| Only a deviation from the yaw rate | 99 | 42 | 9 | 46 |
| Only the course of the trailing point, by 70% | 99 | 58 | 0 | 46 |
| Only 1.6 times the lateral deviation everywhere | 92 | 29 | 7 | 46 |
| Shipped | 99 | 29 | 0 | 48 |
| Without the angle as a deviation | 100 | 45 | 2 | 48 |
| Without turning the course back by 30% of it | 99 | 30 | 2 | 48 |
| Without the deceleration as a deviation | 99 | 34 | 0 | 48 |
| Without a longer lag for poorly measured starts | 96 | 26 | 0 | 46 |
| With vehicles 1 m narrower beside parallel ones | 99 | 27 | 0 | 48 |
| With a false alarm cost of 2.4 instead of 2.8 | 100 | 38 | 0 | 48 |

Narrower vehicles were dropped, because they would hide real grazes. The lower cost raised an alarm in a safe stop for a pedestrian.
At 2.8 that stop reaches 0.719 against a threshold of 0.727, so its margin is small.

## New seeds

In whole runs of seeds 5000 to 5119, the 100 scenes with correct surveys have 87.5% of their collisions warned, with 22.5 false alarms an hour.
Before, they had 85% and 36. That comparison includes the other changes to fusion of the same day. The target of 88% is missed by about one collision,
and the limit of 40 false alarms leaves room that the safe stop does not.

## Open

- Feature tokens keep the pair network, so the field world and Bologna are unchanged. Turns cause 6% of the false alarms in the first and 35% in the second.
  The same angle as an input of the network needs a refit, which was not tried.
- A late takeover still delays the alarm of a starting car. Its cause is [in the slot network](one-hazard-model.md#takeovers).

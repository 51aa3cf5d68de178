# Bounded misses, and who is a witness

## Problem

[The model of existence](existence-model.md) let sensors that miss a slot vote against it. That [erased real road users](bug-sole-witness-erased.md),
and no test showed it, because all sensors of the simulated worlds see nearly the same.

## The measure

`benchmarks/sensor_layouts` draws layouts with partial fields, one-way streets, nights, clutter and faults. My first version found no absent road user at all in 48 layouts of the faulty code.
With fields drawn independently, a road user crosses some camera's edge, is published there, and teaches the others. The bug needs cameras that share one field, and a change after they have learned it.
Layouts now have both. Even so, such road users are few among all, so the table also counts those that only one sensor can detect. The scripts stay the sharper test.

## Options

| Option | Result |
|---|---|
| One limit of 5.5 for moving slots | A radar's echo at 0.6 is published. The codec sends every radar score from 0.5 to 0.75 as 0.69, so no limit separates that echo from a cyclist at 0.72. |
| A limit that falls to the standing one as a sensor becomes confident | Chosen. Confidence is relative to the sensor's own road users, or else starts at 0.68. |
| An exception for a weak radar target right behind a confirmed object | Kept, since it is the only evidence of an echo. By position alone, it hid a cyclist beside a column in 13% of the results, so the target must also move along. |
| A witness must have seen that group of road users there | A false pedestrian at 0.45 in a lane was published at times, and false objects amid clutter rose from 4.2 to 8.3 per 100. |
| A witness must have seen any traffic there, and only one that has seen that group raises the score threshold | Chosen: 7.7 per 100. A person at 0.6 on a hidden pavement beside a lane stays published. |
| No such condition, only the limit | 3.7 per 100, but a sensor stays a witness behind a building. |
| Teach visibility from slots with P > 0.8 without the misses | Not built: an echo would teach the cameras that they are blind. Only confident slots teach it. |

"Amid clutter" is `benchmarks.detection_recording` with 25 intersections, whose false detections all score over 0.7 and last for seconds.

## Result

Layouts 2000 to 2095, in percent. The last row also has the concurrent changes to the observed area, and a lower `prior_transient_rate` that [did not ship](bug-weak-detection-late-after-start.md).

| | Confident absent | Worst layout | Seen by one sensor, absent | False, without a fault | Covered but unobserved, without a fault |
|---|--:|--:|--:|--:|--:|
| 0.3.0, which has no unobserved area | 0.00 | 0.4 | 0.02 | 0.49 | 0.02 |
| 01a55688 | 0.06 | 3.3 | 0.31 | 0.06 | 1.77 |
| Now | 0.00 | 0.0 | 0.00 | 0.10 | 1.82 |

On the final source, layouts 3000 to 3095 have 0.00, 0.0, 0.00, 0.07 and 2.00. The 68 external scenes with correct surveys among seeds 2000 to 2095 have an error of 2.6%, 96% of the collisions warned and 29 false alarms an hour.

## Costs

- False objects on that recording nearly doubled, as above. A lasting, confident false source where no other sensor has seen traffic cannot be told from a road user.
- On 56 tuning scenes of the external suite, the error rose from 2.70 to 2.83%, and false alarms from 24 to 26 an hour. The same collisions' share, 90%, is warned.
- [Weak radar ghosts](bug-weak-radar-ghosts-published.md) beside the lanes were published, until that entry's fix. It also took back most of the first cost.
- Each pole's declared polygons take 1.5 kB. No format changed.

# What a detector has to send

**Problem.** The agent accepted five class names and discarded a whole image for any other: one `motorcycle` with a score
of 0.3 caused 71 abstains in 260 frames. A line without a time was dated at its arrival, so a delay that all poles share was
invisible, and a detector that hung on `[]` was an empty road. The agent also outlived its detector.

## Class names

One table in `pole/labels.py` serves live input and recordings. The names were checked against the nuScenes development
kit's categories and detection classes, the 80 COCO classes as Ultralytics and Darknet spell them, and quotations of KITTI's
label format in several repositories; KITTI's own file was not found.

| Option for a name outside the table | Why or why not |
|---|---|
| Drop it silently | A detector with other names, or with numbers, becomes an empty road. |
| Discard the image, as before | It loses the road users that were understood. |
| **Drop it, log it, and flag the result from a score of 0.5** | Chosen. It needs the list of known irrelevant names, which is most of the table. |

A motorcycle is published as a `car`. With a car's typical size it would overlap its neighbours, so it gets 2.1 by 0.8 m.

## People on vehicles

Fusion had rules to tell a rider's box from a second person, without seeing the image. The pole has both boxes of one image,
so it decides there. Results with an extra object:

| | Before | Radius 0.5 m | Radius 0.6 m |
|---|--:|--:|--:|
| Rider and bicycle, of 208 | 27 | 6 | passes the limit of 4 |
| Person on a car, of 177 | 6 | 0 | |

The radius is the least distance between the centres of a pedestrian and a cyclist. Only COCO's pair of names, `person` with
`bicycle` or `motorcycle`, gets the longer gate along the line of sight, because the other data sets' boxes include the rider.
That gate follows from geometry (a box that ends 0.4 m above the ground, seen from 6 m), and was not measured on real boxes.
A driver's box, which projects metres behind the car, cannot be told from a person behind it, and is not removed.

## Times

A declared latency alone would still leave a hung detector an empty road, so it needs an image counter too. A command-line
option for the latency was considered and left out for that reason: it cannot supply the counter.

## Statistics among the lines

Nested counts under `detections` added a blind sensor. The earlier conclusion was that `{"by_class": {"car": 1}}` has the
shape of `{"17": {"range_m": 20}}`. Their values differ, though: counts are integers or stand beside a `count` or `total`,
and a working sensor soon prints a fraction. It remains a heuristic.

## Reversed headings

One commercial lidar reverses the heading for whole tracks. The vote on a vehicle's front weighed one sensor's headings above
its motion, so that reversing trucks stay right. Motion now wins above 3 m/s, or above 1 m/s after 10 m, and the result holds
through a stop and a change of owner. On the first Mcity recording, 701 of 1,484 vehicles above 2 m/s faced backwards, and 86
of 1,459 do now. Those are all below 4.1 m/s, within the first seconds of a track or of a start.

Turning the headings at the pole was considered. Its tracker pairs the wrong cars of a column at 2 Hz, which would have
reversed right headings. Feature tokens keep the vote, because the networks were fitted with it.

## A pedestrian beside a bicycle

An independent check found that the rider rule removed a person who waited beside a bicycle, so no call was placed.
A detected cyclist below 2 m/s now has `alternative_class` pedestrian, and the call is kept. A parked bicycle in a
pedestrian zone therefore calls too.

I also reduced the distance within which a `pedestrian` box belongs to a `cyclist` from 0.6 to 0.4 m, to list such a
person again. That was wrong: a rider's two noisy boxes then gave an extra object in 17 of 208 results, against none.
The distance is 0.6 m again.

## Measurements at 8e5d2e8b or earlier, from the manual

### Measured errors

One pole sees simulated, signalized traffic without conflicts, with the bundle `detections`. Each row differs from
the first only in what it names. Errors are per 100 road users within 38 m, at a score of 0.5, once a road user has been in
view for 0.5 s, two images and the latency. `python -m benchmarks.sensor_requirements` repeats the measurement, with
four seeds of 30 s.

| Sensor | Missed | False | Over 1.5 m off | False alarms, in results |
|---|--:|--:|--:|--:|
| 10 Hz, 0.1 m, no latency | 0.00 | 0.00 | 0.00 | 0 |
| 5 Hz | 0.00 | 0.00 | 0.00 | 0 |
| 3 Hz | 0.00 | 0.00 | 0.00 | 0 |
| 2 Hz | 0.00 | 0.00 | 0.12 | 0 |
| 0.3 m of scatter | 0.00 | 0.00 | 0.00 | 0 |
| 0.5 m of scatter | 0.00 | 0.00 | 0.01 | 0 |
| 0.7 m of scatter | 0.00 | 0.00 | 0.05 | 0 |
| 0.25 s of latency | 0.00 | 0.00 | 0.01 | 0 |
| 0.45 s of latency | 0.00 | 0.00 | 0.11 | 0 |
| 5 Hz, 0.3 m, 0.25 s | 0.00 | 0.00 | 0.19 | 0 |
| 2 Hz, 0.5 m, 0.35 s | 0.39 | 0.26 | 6.14 | 0 |
| Two cameras, 0.5 m | 0.00 | 0.00 | 0.03 | 0 |

These objects are established and matched within 3 m. A slow, noisy or late sensor costs more in the first second of a track, and
in alarms, which depend on a velocity.

### Limits that the sensors force

Errors that are not shown to be forced are known issues.

| Condition | Measured | Reference or bound | Test |
|---|---|---|---|
| The smallest budgets, with tokens of 2 bytes | The variance of a heading is up to three times too large | The error of a 2-byte heading depends on the lanes' directions, and differs 2.8-fold between two worlds, so no variance fits both | `test_no_variance_of_the_shortest_heading_code_fits_both_worlds` |
| One camera at 3 Hz, with 0.5 m of scatter and 0.2 s of latency, sees each approach | 3.0% of the road users are over 1.5 m off | 3.4% with that filter at its best tuning | `test_noisy_detections_at_3_hz_cause_no_alarm_and_only_the_errors_of_a_reference_filter` |

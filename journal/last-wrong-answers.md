# The remaining wrong answers of fusion, by cause

## Problem

Five regressions and six known issues had no recent attempt. Each got one at its cause.

## Method

Fusion's inputs were recorded once for the 54 scenes with correct surveys among the suite's tuning seeds 0 to 69, and for PETS's fitting half with four seeds of the radio.
Variants replayed them. "Suite" is the error in percent on those scenes, which starts at 2.68, and which any change moves by about 0.02.
"PETS" is the mean of false objects per 100 over the four seeds. One seed moves by 5 or more with any change, so the earlier entries' single runs said little.

## Outcomes

| Issue | Cause | Outcome |
|---|---|---|
| A blind zone places no call for 300 s | A default that favoured availability | [Fixed](unobserved-area.md#unknown-coverage-calls-at-once) |
| `mirrored_headings` | A vehicle could reverse without limit | Reduced |
| `dozen_tokens`, the shared view | Calibration excluded a correct pole | Fixed. The other cases stay open. |
| `near_side_duplicate` | The axis and the corrected boxes amplified each other's errors | Reduced, and open as `near_corner_of_long` |
| `always_mislabels` | A split assumed that a new sensor has no noise | Reduced |
| `decoded_variances` | One variance served all speeds | Fixed |
| `adjacent_pedestrians` | The pole ignored its sensors' fields | Fixed where they are declared |
| False objects on PETS | Misses did not count against a source that two cameras report | Reduced in the fitting half, but not in the test half |
| `behind_a_camera`, `behind_a_bus`, `misses_and_clutter`, `nine_of_ten` | See below | Open |
| 93.1 at 0.25 Mbit/s | Chance | No defect |

I had called the three reduced issues fixed, because their tests passed. Another model tried new seeds and found that they were not. Its figures are given below as "new seeds".

## Mirrored headings

A mirrored heading turns the axis through the course, so the car seems to change from driving to reversing at 1.7 m/s. A real one stops first.
A slot now counts the distance that it has reversed. It turns around after 10 m, or after 1.5 m if it has not been below 0.6 m/s since it moved forwards. That allowance covers the filter's overshoot at a stop.

That ends the error, which had lasted as long as the car stayed below 3 m/s, but it does not prevent it. The old test checked only the last frame. Its car still faces backwards in 60 frames, until 4.5 s after the turn,
so the limit of 1.5 m evidently does not act there. The wrong heading probably drags the filter's speed down, which then counts as a stop; I did not trace it. On new seeds, 14 of 18 variants are wrong at some time, against 16 before.

Mcity is in the table at the end. Its remaining errors are not from turns. On one seed of the test half, 38 belong to a car that left the lidar's view, turned around and came back under its old ID with a reported stop. The others are new tracks, whose reported heading
is reversed until they exceed 3 m/s or have gone 10 m. A car that really reverses for over 10 m after driving is now published facing the wrong way.

## A dozen tokens

I expected the needless flags to come from the omission monitor. They came from calibration, which excluded a correct pole for 0.3 to 4 s.
The scene's cars are exactly 35 m apart, and a small grant gives each car to few poles. Few tracks are therefore followed under the right pose, and a shift of 35 m or a latency of 2.7 s gained enough of the others.
The pole's agreement with its witness was above 7 of 8 in every such case. Platoons at a small budget could do the same on a street.

With incomplete uploads, vehicles no longer support a large shift or latency of a verified pole that still matches its witness. At 0.014, 0.015, 0.016, 0.017 and 0.02 Mbit/s,
3, 11, 49, 21 and 57 of 200 results had been flagged. With the rule alone none was, and with all changes 13 are at 0.016, without an exclusion.
The first version refused every large change. That left two occluded poles 12 m off, which were also turned, and one 65 m off in a crowd, where pedestrians match by chance.

## Near corners

The row said that one heading in 1,377 depended on rounding. On ten seeds, four scenes had serious errors in the ordinary build, mostly of buses and trucks.
Without measured headings, a vehicle's axis was its velocity. That axis moves the next corner to a centre up to 6 m away, which changes the velocity, so an error grew from frame to frame.
The correction now takes its axis from the point that trails the vehicle by 3 m.

| Ten scenes, 11,308 road users | False | Missed | Over 1.5 m off | Turned by 45° | Scenes with such errors |
|---|--:|--:|--:|--:|--:|
| Before | 174 | 49 | 259 | 34 | 4 |
| With the trailing axis | 79 | 65 | 57 | 0 | 1 |
| With the changes to splits and existence too | 154 | 84 | 97 | 14 | 2 |
| Only after 10 m of travel (shipped) | 79 | 65 | 56 | 0 | 1 |

A new truck's trail showed the errors of its first boxes, and caused a false alarm, so the velocity serves for the first 10 m. On seed 6, corners and edges explain the cars almost equally well for 12 s, and the wrong choice puts a braking bus up to 5 m off.
In the third row, a bus's axis also started to spin after it stopped, because errors of 1.5 m still turn a trail of 3 m. Nothing excludes that now, and a trail as long as the vehicle is the next thing to try.

| 16 new seeds of 22 s, 39,000 road users | False | Missed | Alarm frames | Scenes with over 2% false or missed |
|---|--:|--:|--:|--:|
| Before | 991 | 495 | 92 | 5 |
| Now | 454 | 354 | 41 | 2 |

Seed 4815 is unchanged, with 338 false objects. **Seed 4812 is a regression:** it had one error, and now has 109 false objects, 62 misses and 17 alarm frames. Neither was traced, and both last the whole run.

## A pole that always mislabels

The second object was no new slot, as the test's mark said, but a split in the third frame after the start. The split's variance is the sensor's measured scatter, which is 0 until it is learned.
Three tokens with 0.5 m of noise thus looked like a certain offset. Each view now also keeps the variance of its own residuals, and the larger one counts.
Only half of that variance does, since it includes the slot's own jitter; all of it delayed two real splits. With all of it, on 24 seeds, 4 false objects in 2,208 became none. The suite went to 2.66, and PETS from 33.7 to 30.2.
With the shipped half, 80 new seeds have 6 duplicates in 7,360 results instead of 20, so the issue stays open.

## Speed variances of `dense`

The added variance at 64 bytes depends on the speed, because the quantizer's outer cells are wider. The bundle's one value is right for the mean token, which is mostly standing clutter.
The decoder already had each component's variance, and now propagates it through the readout, at 128 products per token. No bundle changes.

| True speed, m/s | Added variance, m²/s² | Stated before | Stated now | Squared error over variance, before | Now |
|---|--:|--:|--:|--:|--:|
| Under 0.5 | 0.011 | 0.027 | 0.011 | 0.77 | 1.02 |
| 0.5 to 4 | 0.021 | 0.027 | 0.020 | 1.02 | 1.14 |
| 4 to 9 | 0.079 | 0.027 | 0.081 | 1.86 | 1.01 |
| Over 9 | 0.120 | 0.027 | 0.116 | 2.34 | 0.95 |
| All real objects | 0.037 | 0.027 | 0.037 | 1.21 | 1.06 |

The speeds are the unquantized tokens'. A readout with a hidden layer keeps the single value.

## Adjacent pedestrians

[The earlier attempt](bug-delayed-camera-pedestrian-withheld.md) showed that the detections alone cannot decide it. Sensors can now declare their fields, and the pole uses them.
Two tokens that each lie outside the other sensor's field are merged only within a body's size, without the margin for the sensors' errors.
With declared fields, the missed pedestrians fall from 200 of 400 to none, at both delays that had failed.

One pedestrian whom the cameras place 1.4 m apart is listed twice if the declared fields overlap by 0.7 m or less, and once from 1.8 m. That errs on the safe side for a call.
Without declarations nothing has changed, and no field of the result says so. The pole could send both tokens with a mark for `duplicate_of`, which needs a new upload format.

## PETS without a fit

The largest group is a sign that two cameras score near 0.5, and whose slot took its support and its motion from a passer-by. Five other cameras miss it.
Their misses counted against every false explanation except the shared source, so that term now has them too. Support and motion also fade four times as fast for a standing slot that others miss.

| Variant, each after the change to splits | PETS | Suite | Missed of 12,268 on five cluttered sites |
|---|--:|--:|--:|
| None | 30.2 | 2.66 | 49 |
| Misses against a shared source | 28.5 | | |
| Support fades three times as fast | 26.2 | | 52 |
| Motion does too | 23.2 | | |
| All three | 17.5 | 2.69 | 59 |
| Support, and twice the misses against a shared source | 15.2 | 2.68 | 136 |
| All three, but only for standing slots | 23.6 | 2.66 | 52 |
| The same at four times (shipped) | 21.4 | 2.66 | |

The better rows for PETS lose real road users on sites with low scores, and a missed one is the worse error. Letting the distance from a slot's birth fade gave nothing on one seed.
A threshold up to 0.9 instead of 0.6 gave 18 instead of 27 on that seed, but waiting people would need higher scores.

**The gain did not transfer.** On three new seeds, the test half has 18, 36 and 21 false objects per 100, against 21, 20 and 36 before. I did not look at its errors. That spread also covers
the step from 19 to 27 that had been called a regression, since each of those was one seed.

## Misses and clutter

Of the 45 misses at 2 Hz, 25 are one braking car that had no token for over 2 s.
Most others are in the first 6 s, when cameras that cannot see a car still count against it, because their visibility is not learned yet.

| Attempt, on ten sites with 23,923 road users | Missed on the test's site | Missed | False |
|---|--:|--:|--:|
| Before | 45 | 49 | 37 |
| A moving slot is less likely a reflection | 46 | 46 | 37 |
| That, with motion that hardly fades, and less weight on misses | 35 | 35 | 43 |
| A third of the evidence for a departure | 35 | 36 | 80 |

The test allows 15, so none shipped. The car that is listed again took a false detection of its own class, 3 m from its prediction, about 0.7 s after it had left the view.
The model gives that coincidence odds of 0.07, and no variant changed its 8 results. Over the ten sites, false objects are 0.15% and misses 0.2%, against limits of 0.5%.

## Behind a camera

A camera's field is contiguous, so I gave the bearings a Markov prior around the circle, which may only lower the visibility of a bearing without detections.
Of 320 bearings over 70° from the axis of a 100° camera, 183 were at 0.2 or more. With the prior, 3 are, and with squared evidence 1. All lie at 73°, next to the edge, where no traffic has passed.
So the test still fails, and no estimator could pass it for certain.

With 120° cameras, two seeds of 25 intersections scored 89.9 with the prior and 89.7 without, with 2.7 instead of 2.9 missed and 1.3 instead of 1.2 false per 100. That is within chance, so it did not ship.

## Behind a bus

I joined tracks after the fact, on the results of `benchmarks/long_range.py 150` with three signals, 130 s and seed 11401. A new object took the ID of one that was lost beyond 40 m,
if their velocities agreed within 4 m/s and it lay in a gate around the prediction.

| Longest gap, and the gate along and across the road | ID changes of 268 vehicles |
|---|--:|
| No joining | 19 |
| 3 or 6 s; 4 m, 2 m | 18 |
| 6 s; 8 m, 2 m | 17 |
| 6 s; 8 m, 3.5 m | 15 |
| 10 s; 12 m, 3.5 m | 14 |

In every row, 8 IDs passed to another vehicle. Even a gate that spans the adjacent lane removes only a quarter of the changes, so clean gaps are not their main cause. It did not ship, and was not run on the test's own scene.

## Conflicts in the field world

[A refit of the pair network](one-hazard-model.md) had gained nothing. To see whether its inputs hold more, boosted trees corrected its three outputs.
They had 36 episodes of today's tracker (seeds from 1,950,000; 10 intersection-hours with 2,460 conflicts), in three folds by episode, and the field world alone, which favours them.
The new inputs were the angles of the trailing point and of the heading to the velocity, the motion modes, the number of poles, the bias, the peak speed, the size and the range.

| Variant | Log loss of a conflict | Recall and false alarms per intersection-hour, at a cost of 1.5, 2.5, 5 and 10 |
|---|--:|---|
| The shipped network | 0.0322 | 89.3%, 39; 85.7%, 27; 80.2%, 16; 74.2%, 9 |
| With trees | 0.0295 | 90.3%, 37; 86.6%, 27; 81.1%, 15; 74.8%, 8 |
| With trees and the new inputs | 0.0293 | 90.2%, 37; 86.5%, 27; 80.8%, 14; 74.8%, 8 |

A model for this one world gains one point of recall, and the new inputs nothing. At 10 false alarms an hour the recall is about 76%, so the target needs better states, as the oracles had shown. Nothing shipped.

## 0.25 Mbit/s

The suspect, 5244ec5b, closes a frame in one batch after a second without uploads. In a working site it applies to 6 of 1,068 frames, while the poles boot. That is enough to change all later grants.
Switching it off gave 93.5, 93.7 and 93.0 on seeds 2101 to 2103, against 92.3, 94.1 and 93.2 with it. The differences have both signs, and mAP is 0.1 higher with it, so the step is chance in the hazard AP.

## The targets on the final source

Fusion is at 3a0886d1. No seed below had been used before. The field world is `benchmarks.fusion_accuracy` with 50 intersections and 30 s, on seeds 11201 to 11204. The recordings have seeds 11 to 13 of the radio.

| Measure | Target | Result |
|---|---|---|
| Suite, seeds 11000 to 11099, 81 correct surveys: error; worst tenth; missed | 3%; 11%; 1.8% | 2.2; 8.0; 1.4 |
| Collisions warned; false alarms an hour | 88%; 40 | 90.5%; 13 |
| 7 scenes with a knocked pole | 6% | **6.5**. Seed 11019 has 35.5, as before these changes, and the others 0.5 to 3.3. |
| 12 scenes with a wrong survey that nobody accepts | None | 27.2, with 14.6 missed |
| Field world at 20, 1 and 0.25 Mbit/s | 95.9, 96.1, 92.1 | 96.6, 96.4, 92.4. The last ranges from 91.4 to 94.1 by seed. |
| Its missed and false objects per 100 | 1; 3 | 0.30 and 0.58; 0.36 and 0.62; **1.69** and 1.88 |
| Its conflicts; false alarms per intersection-hour | 90%; 10 | **86.8%; 27** |
| A quarter of the poles cut off, two seeds | A loss of 5 | At most 3.0 |
| Real cameras at a junction | 7% | Not measured, since we lack that recording |
| PETS without a fit, AP at 1 m; false per 100 | 99.2 | 99.8, 99.6, 99.3 (seed 1 has 99.0); 18, 36, 21 |
| PETS with a fit | No worse | **98.8, 99.0, 99.3**; 2, 1, 26. Before these changes: 98.7, 98.9, 99.3; 6, 14, 4. AP at 0.5 m is 91.8 against 79.0. |
| Bologna, seeds 11301 and 11302: accuracy; hazard AP; conflicts; false alarms | None | 90.1 and 89.8; 70.5 and 68.9; 85 and 84%; 607 and 656 |
| Mcity, backward headings above 2 m/s | 0 | **69 or 70** of 2,930 in the test half, from 118 to 120; 23 or 24 of 1,560 in the other, unchanged |
| Fusion and calibration, ms per result, standard and field world | 0.08 | **0.133 and 0.152**, on a busy host; 1.00 and 1.02 times the earlier code in lock-step |
| Lines in `fusion/` | 7,000 | **15,647**, of which 336 are package documentation |

The suite's figures are better than those of seeds 5000 to 5119 (2.9; 11.2; 1.9; 87%) because the scenes differ. On the tuning scenes, these changes moved its error by only 0.03.
No attempt was made on the CPU time or the lines, and [the earlier ones](fusion-in-vectors.md) still explain those misses. Nor on the knocked scene, whose two poles face outwards, or on the fit.

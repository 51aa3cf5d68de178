# Counting and judging conflicts afterwards

All figures here are from the field world, 25 intersections, seeds 7101 (600 s) and 7102 (300 s, nine killed primaries). They are the
seeds of the fit; docs/results/studies.md has others.

## Counts

The first design already met the target of 1%: trim each track to its confident part, join fragments by predicted position, and take
the directions at a circle of 26 m. Its summed errors were 0.25% and 0.49%. Directions name the leg, not positions, because in a grid
that is turned by 29° the outer lanes would otherwise fall on another side.

A scripted test showed that predicting across a gap with the mean of two velocities loses a vehicle that turns in it. The chord of the
arc is 27% longer for a right angle, and the prediction now allows for that.

## Conflicts

The truth is a run of at least 5 frames in which two true boxes would collide within 1.5 s. A report is right if it matches a run of
any length, as for alarms, and "lasting" if the run has 5 frames.

I expected smoothing to decide the matter, and it did not. The best linear smoother over ±0.8 s, fitted to the truth, lowers a
vehicle's position error only from 0.33 to 0.31 m, because the error is a bias that lasts for seconds. Velocity gains more: 0.23 to
0.17 m/s at best, and 0.19 with the mean of a Gaussian window and the slope of the positions, which is what is used.

| Judged by, on seed 7101 | Precision at 85% recall | Lasting |
|---|--:|--:|
| Smoothed boxes alone: expected frames on a collision course | 74.3% | 68.1% |
| The same without pairs whose boxes overlap by 0.3 m | 75.8% | 67.2% |
| The sum of the live hazard scores over the episode | 90.5% | 81.2% |
| Logistic regression of 32 features, fitted on other runs | 92.9% | 83.1% |
| Extra trees of the same | 91.6% | 83.1% |

The live score wins over geometry because it knows each box's covariance and history. Smoothed boxes add what it cannot know: how long
the course lasted, and whether the boxes went on to overlap, which real road users rarely do. Forward selection kept seven features; on both seeds
they give 93.9% precision at 87.3% recall (82.7% lasting). Trees gained nothing, so the model stays linear. 4 to 5% of the conflicts have no
episode at all.

The first version ranked a phantom worst: two oncoming vehicles whose boxes grazed, with a time to collision of 0. The least time is now taken only
over frames that carry at least 70% of the episode's highest weight. With 40%, pedestrians' times were 0.06 s too low on average; with
80%, 0.005 s. Averaging over thresholds, or weighting by the live score alone, left the standard deviation at 0.21 s or above.

## An independent test

A tester model asked for the worst pedestrian conflicts of nine intersections, on a cluster that lost a node and its archiver. All left turns were right.
Four of the five worst intersections by severity were right. By count, the truly worst had 9 of its 17 conflicts reported, because a jaywalker's
track scored 0.27 to 0.65 or did not exist. Keeping a track from a score of 0.25 instead of 0.5 found one more, and changed nothing on the fitting
seeds. The rest needs better sensing.

The tester also read three times to collision of 0 as crashes, where the truth had no hazard. Frames in which the boxes are within 0.3 m now give no
time to collision. That cut the reports below 0.1 s from 9 to 4 in 570 s of 25 intersections, of which 1 is true.

The crosswalk counts first seemed 2 to 3.5% wrong. Nearly all of that was my scorer, which counted a jaywalker each time that they wavered across the
road's middle. It now requires 2.5 m on each side, as the counter does.

## The second fit

With a threshold for 88% recall, two new seeds with failovers had only 89.3 and 89.4% precision. The model was fitted again on seeds 7304 (with failovers), 7106 and 7107, each scored by a fit of the
other two:

| Change | Precision at 87% recall |
|---|--:|
| None | 92.4% |
| Leave collision courses below 5 frames out of the fit, instead of calling them false | 93.0% |
| Also whether one is a pedestrian | 94.0% |
| Instead, the separation capped at 0.3 m | 93.4% |
| Instead, whether one is longer than 7 m | 93.8% |
| All three features (used) | 94.5% |
| Seven more: mean scores, speeds, the time to collision | 94.2% |

The weights depend on the live hazard scores, so fit them again when fusion or its alarms change.

The tester's second run had one car from the west counted as coming from the east. It was first seen standing inside the circle, where the direction came from its heading.
A standing vehicle's heading is now used only if its next 4 m of path agree within 45°.
That took the errors of seeds 7304 and 7106 from 13 and 18 vehicles to 9 and 14. The accuracy tables of docs/results/studies.md were measured just before it.

## Open: skewed junctions

SUMO's random network with seed 1 had a summed error of 1.9%, much of it diagonal legs that were named by either side. A leg is now named by the median direction
of the passages within 20°; its gain was not measured alone. Seed 2 then had 10.5%. SUMO calls a branch of 36° "partly left" where the junction also has a straighter exit, and one of 44°
"straight" where it has not. No fixed angle can match that. The exits of a leg would have to be known, from a map or from more traffic than one minute holds. The `passages`
table could keep both directions, and let the query name them.

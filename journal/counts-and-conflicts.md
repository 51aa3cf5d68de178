# Counting and judging conflicts afterwards

All figures here are from the field world, 25 intersections, seeds 7101 (600 s) and 7102 (300 s, nine killed primaries). They are the
seeds of the fit; docs/measurements/signals-and-studies.md has others.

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
That took the errors of seeds 7304 and 7106 from 13 and 18 vehicles to 9 and 14. The accuracy tables of docs/measurements/signals-and-studies.md were measured just before it.

## Skewed junctions

SUMO's random network with seed 1 had a summed error of 1.9%, much of it diagonal legs that were named by either side. A leg is now named by the median direction
of the passages within 20°; its gain was not measured alone. Seed 2 then had 10.5%. SUMO calls a branch of 36° "partly left" where the junction also has a straighter exit, and one of 44°
"straight" where it has not. No fixed angle can match that. The exits of a leg would have to be known, from a map or from more traffic than one minute holds. The `passages`
table could keep both directions, and let the query name them.

We then learned the legs from the traffic: a histogram of the bearings by which vehicles enter and leave, whose peaks are the legs. A movement is named between two legs, so all its vehicles get one name, and
the straightest exit within 45° is `through`. Seed 2 fell from 10.5% to 1.89%, and seed 3, which we had not seen, has 0.70%. Field seed 7316 has 0.39%. The constants were not tuned.

One minute shows all legs of a busy junction, but not at night. Each quarter hour therefore saves the decayed histogram, and a minute uses the previous one and its own quarter's passages.
That keeps a unit a function of the archive, so two archivers still write equal files. Naming in the query was rejected: `counts` is a public table, and a day's totals have no passages.
`study_accuracy` still names true movements by the fixed angle, so on skewed networks only the comparison with SUMO's routes is meaningful.

## Measurements at 8e5d2e8b or earlier, from the manual

### Accuracy

`python -m benchmarks.study_accuracy field --seeds 7311 7312 7313` plays 25 intersections for 300 s per seed, and compares the commands' output with the truth.
The last two rows use the files in `benchmarks/study_scenarios/`. Nothing was fitted on these seeds.

The summed error adds the absolute errors of each intersection, leg, movement and class. A true conflict is a collision course of at least 0.5 s.
A report is precise if its pair was on a collision course at all, and lasting if that held for 0.5 s.

| Field world | Seed | Vehicles | Summed error | Crossings' error | Conflicts | Recall | Precision | Lasting |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| No fault | 7311 | 2,862 | 0.56% | 0.2% | 460 | 88.7% | 94.3% | 82.6% |
| No fault | 7312 | 2,820 | 0.64% | 0.6% | 491 | 88.0% | 93.1% | 79.7% |
| No fault | 7313 | 2,858 | 0.52% | 1.8% | 457 | 90.2% | 97.0% | 83.3% |
| No fault | 7316 | 2,813 | 0.39% | 0.5% | 471 | 90.7% | 94.0% | 82.0% |
| The primary is killed every 30 s | 7314 | 2,912 | 0.34% | 2.7% | 453 | 88.1% | 94.5% | 81.2% |
| Two nodes are killed every 60 s; 92% observed | 7315 | 2,726 | 2.46% | 2.0% | 466 | 86.5% | 94.2% | 80.2% |

Each run has about 500 crossings. The least time to collision is wrong by 0.11 s on average. Misses are not spread evenly: an intersection
with a poorly seen jaywalker had a third of its pedestrian conflicts missed, so a ranking by a few minutes can be out of order.

`python -m benchmarks.study_sumo --network grid --seed 2 --output DIR` plays 12 minutes of SUMO traffic with the field world's sensors. Counts are compared with
SUMO's routes and its names for the turns. Conflicts are compared with the played trajectories, as above, and with SUMO's SSM device, which projects along each vehicle's route.

| Network | Passages | Summed error | Recall | Precision | The device's conflicts that polefuse has | polefuse's that the device has |
|---|--:|--:|--:|--:|--:|--:|
| Grid of 9 intersections | 1,993 | 0.40% | 87.3% | 98.7% | 554 of 673 | 585 of 947 |
| `random`, 10 intersections at any angles | 1,909 | 1.89% | 82.4% | 98.1% | 408 of 524 | 504 of 1,118 |
| The same with seed 3, 14 intersections | 2,725 | 0.70% | 83.6% | 97.9% | 591 of 738 | 647 of 1,137 |

Only the `random` rows and seed 7316 were measured with the present naming of movements.

## Poorly seen pedestrians

The independent test's worst intersection ranked fourth, and we had blamed the rule that drops tracks which never score 0.5. On seeds 7401 to 7404, 60 of 2,100 conflicts had a pedestrian whose mean score
within 1.5 m was below 0.7, and 23 of those were listed. **The rule was the smaller cause.** 98% of the 10,000 pedestrian tracks that it dropped were clutter. In the six misses that we traced, the jaywalker was 30 m out,
and the track stood on the kerb or 1 to 4 m off while they ran into the road. Its published sigma tells: the median error is 0.28 m at a sigma of 0.35 m, 0.9 m at 1 m, and 1.6 m beyond 1.2 m. The vehicle's hard stop is seen well.

Each seed is scored by a fit of the other three, at 94% precision:

| Change | All conflicts | Pedestrians' | Of the 60 |
|---|--:|--:|--:|
| None | 86.7% | 78.7% | 23 |
| Keep pedestrians with ten scores of 0.25, and widen their gap by four times the sigma above 0.5 m | 86.7% | 79.3% | 27 |
| Also any one of deceleration, loss of speed, score, sigma or margin | 86.4 to 86.9% | 79.1 to 79.7% | 27 or 28 |
| Instead, deceleration for pedestrians, and times the margin | 86.8% | 79.7% | 32 |
| The latter, lateral acceleration and the change of relative velocity, with three features that we then dropped | 88.1% | 80.7% | 33 |
| Boosted trees of 19 features | 89.3% | 83.0% | 32 |

18 of the 60 have no episode even so, and trees find no more, so the published results do not hold the rest. A list has to leave doubtful episodes out, but a ranking need not. It now uses the **sum of the probabilities**,
from a new table `episodes`. Putting those rows into `conflicts` would have made every plain SQL count wrong.

| New seeds 7405 and 7406, 50 intersections | Before | After |
|---|--:|--:|
| Recall, precision | 86.2%, 93.9% | 88.5%, 93.6% |
| Conflicts of poorly seen pedestrians that are listed | 7 of 28 | 13 of 28 |
| Error of an intersection's pedestrian conflicts in 5 minutes: standard deviation, and the two worst undercounts | 2.3; 5 and 5 | 1.9; 3.1 and 2.6 |
| Rank correlation with the truth | 0.84 | 0.88 |
| Rank of the truly worst of 25 | 2nd and 2nd | 2nd and 1st |

The tester's own run was not kept, so we could not repeat it.

The released weights are fitted on seeds 7401 to 7406 and, with the final fusion, 7411 to 7413, the last with failovers. That changed neither recall nor precision on the fitting seeds, at 88.8% and 93.2%.
The manual's table is from seeds 7421 to 7425, and SUMO's seeds 22 and 23. On SUMO, the new features raised the recall at skewed junctions from 82 to 84% to 87 to 88%, and lowered the precision from 98 to 99% to 95 to 97%; the seeds differ.

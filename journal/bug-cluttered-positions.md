# Position-only detections amid clutter scored lower than in 0.3.0

**Found by** a tester model (K7). The accuracy was 66.5 against 73.8, and the cause was unknown.

**Cause.** Matching each published object and hazard to the truth showed two, both in the ranking.

- Since [the geometry replaced the pair network](detection-alarms.md), a hazard's score was that of the alarm. It takes a decimetre of wandering error for a start or a turn: 491 results had a pair of real road users
  without a hazard at a score over 0.3, against 63. That was 4.5 of the 6.7 points lost on 25 intersections.
- Existence and class saturate, so a truck with half of its labels for a car had the same score as a certain one. The trucks' AP was 88.

**Fix.** Alarms still follow the geometry. The published score is the pair network's again, and at least 0.5 for an alarm whose geometry has that. A slot's doubt, from conflicting labels, other sensors' misses
and few tokens, lowers it, and the part of an object's score above 0.5. No object changes sides at 0.5.
At first some did at 0.7, which counts and priority need: a bus's request came 0.6 s later, and failed a CI run. The doubt now ranks on each side of 0.7. The tables are from before that change, and only the test's row was measured again: still 73.3.

| Hazard score, on 25 intersections | Hazard AP |
|---|--:|
| The geometry | 13.6 |
| That, lowered for boxes that already overlap | 16.1 |
| The network, on the states that the geometry advances | 16.0 |
| The geometric mean of geometry and network | 22.9 |
| The network | 27.8 |
| The network, with the doubt (chosen) | 30.7, and 29.1 with the floor for alarms |

The network was fitted on this simulator's traffic, so I checked the external suite too. On 56 scenes, its hazard AP rose from 54.4 to 65.6, with the same alarms.
For objects, the labels gained 2 points of mAP. The slot network's estimate of precision gained 0.4, and a stronger discount of the variance lost 0.5.
A correlation time of 0.45 s gained 0.9 points of accuracy, but is this simulator's own value, and was not taken.

| `benchmarks.detection_recording` | 0.3.0 | Before | Now |
|---|--:|--:|--:|
| 5 intersections, seed 1 (the test) | 73.8 | 66.5 | 73.3 |
| 6, seed 1 | 82.7 | 70.4 | 83.0 |
| 25, seed 3, on which the doubt was chosen | 76.4 | 69.7 | 75.5 |

The tester's own recording, with 74.9 and 68.9, was not kept. What remains is in recall: 2.9% are missed at 0.5, against about 2.3%.

**Cost.** A block of pairs with a published hazard is described twice. A new object's score rises over its first tokens.

**Test.** `test_cluttered_positions_score_as_in_release_3`, no longer an expected failure, and `test_ranking_does_not_delay_the_confident_score_of_a_new_bus`.

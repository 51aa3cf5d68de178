# One hazard model: an attempt, and how far alarms can get

## Problem

In the field world, alarms find 87% of the conflicts with 34 false alarms per intersection-hour; the targets are 90% and 10.
Detections have [a second, hand-set model](detection-alarms.md), which raises a false alarm in half of the left turns of a test.
A hard start at 2 Hz can have no alarm, and a takeover delays alarms.

Nothing here shipped. The networks are in `experiments/one_hazard_model.patch`, with their fitting tool.

## Method

Fusion's inputs were recorded once, with the planner in the loop, and each variant was scored on the replayed pairs.
"Field" is 3.3 intersection-hours with seeds from 1,900,000: 844 conflicts, and about 100 false alarms, so 3 an hour are noise.
"Suite" is the tuning scenes of [the earlier entry](detection-alarms.md#method), with 109 collisions. No weight was fitted on either, nor on the scenes of the tests.
The mix of traffic, the weight decay and the two thresholds were chosen by looking at them, so the figures of the best variants are optimistic.

## Causes

A script classified each error by the true states of the two nearest road users. Bologna is two runs of its minute.

| False alarms | Field, of 95 | Bologna, of 242 |
|---|--:|--:|
| Real road users that pass within 0.3 m, or would touch after 1.5 to 2 s | 38 | 47 |
| Real ones that go straight and pass 0.3 to 1 m apart; further apart | 28; 8 | 78; 9 |
| The same, while a vehicle turns | 4; 2 | 55; 30 |
| A false object, or one over 2 m off; a duplicate | 4; 3 | 9; 4 |
| The alarm began before the scoring; other | 6; 2 | 7; 3 |

| Missed conflicts | Field, of 107 | Bologna, of 68 |
|---|--:|--:|
| Both tracked, and the true overlap is under 0.6 m deep | 56 | 34 |
| Both tracked, and it is deeper | 37 | 31 |
| A member is unconfirmed or absent, as after an occlusion | 14 | 3 |

So false objects and occlusion, which the known issue named, cause about a tenth of the errors. The rest are errors of a few decimetres in the predicted gap.
Pedestrians are in half of the field world's errors, and in nine of ten of Bologna's.

## Oracles

These replace the states of the tracked pairs, and start an alarm at a threshold on the gap, without the network. Each row gives the threshold whose recall is nearest to 90%.

| States | Conflicts found | False alarms per hour |
|---|--:|--:|
| True | 93.5%; 98.5% at a looser threshold | 3; 5 |
| True, but 0.1 s old and extrapolated | 91% | 8 |
| True, but 0.2 s old | 92% | 29 |
| True, but 0.3 s old | 92% | 67 |
| Estimated, with all errors halved | 92% | 41 |
| Estimated, with true velocities and headings | 90% | 39 |
| Estimated, with true positions; with true sizes | 88%; 91% | 56; 105 |
| Estimated | 90% | 116 |
| Estimated, with the pair network | 90% | 37 |

The target thus takes about what exact states with 0.1 s of delay give to plain geometry. A network would do better than these rows, so they are no bound.
The network already gains as much as true velocities would, and what is left is in the estimates.

## The field world

| Variant | Hazard AP | Recall and false alarms at a cost of 1.5, 2.5 and 5 |
|---|--:|---|
| Before | 89.3 | 89.8%, 37; 87.3%, 29; 82.8%, 17 |
| Fitted from scratch on 78 of today's episodes | 88.1 | 88.4%, 44; 85.0%, 30; 80.7%, 20 |
| That, with inputs for the filter's deviations and history | 88.2 | 88.5%, 46; 85.9%, 32; 82.1%, 21 |
| The old weights adapted to about 100 episodes, with all new inputs (in the patch) | 89.6 | 89.7%, 38; 87.6%, 29; 82.6%, 16 |
| One set of weights for feature tokens and detections, layers of 64 | 88.2 to 89.3 | 85.1%, 24 to 86.0%, 27 at 2.5 |

The refit gains nothing that this sample can show, nor on Bologna: its hazard AP is 71.6 before and 70.9 after, with 590 false alarms an hour in both. At 10 false alarms an hour, the recall is about 80%.

- **A learned onset failed.** A small network was fitted by backward induction to start an alarm when that is worth more than waiting. It reached 83.4% at 18, against 82.0% at 17, and warned 0.06 s later. The errors last, so waiting reveals little.
- A plain threshold on the score is 1 point worse than the rule. Holding alarms longer changed nothing.
- Inputs for a shared view, the slot's support and its bias, and a faster mean velocity changed the validation loss by under 1%, and were dropped.

## Detections

In the patch, the pair network scores detections too, with weights of their own. `tools/fit_hazards` draws random detectors and passes their lists through the real encoder and planner.
The columns count alarms in the tests' scenes. More is better for starts and head-on collisions.

| Variant | Suite | Left turn, of 20 | Start at 2 Hz, of 40 | Noisy head-on, of 20 | Pairs with an alarm in 52 scenes without conflicts |
|---|---|--:|--:|--:|--:|
| The hand-set geometry | 89%, 40 | 10 | 38 | 20 | 0 |
| The network for feature tokens | 85%, 35 | 14 | 38 | 1 | 2 |
| Fitted on detections, mostly staged encounters | 94%, 87 | 15 | 40 | 20 | 11 |
| With more weight on traffic in lanes | 86%, 34 | 12 | 30 | 14 | 2 |
| And the gaps on the earlier courses | 89%, 34 | 4 | 27 | 12 | 2 |
| Own weights, twice the encounters, a weight decay of 1 | 92%, 43 | 4 | 36 | 20 | 3 |
| And a score of 0.7 to start, with a cost of 2 (in the patch) | 91%, 37 | 3 | 38 | 20 | 0 |

- **The prior decides.** Staged encounters alone teach that an apparent collision course is a real one, and traffic in lanes that it never is. Only about 200 fitting rows resembled a noisy head-on collision, so a weak decay fitted noise there.
- **Shared weights** cost the field world about a point of recall at equal false alarms, so the code is shared and the weights are not.
- **A lower cost as the contact nears** rescued the starts and head-on collisions of a cautious network, but tripled its false alarms.
- Matching the labels within 4 m instead of 2 changed 3% of them.

The patch's weights come from a script with about the tool's data, mix and schedule, which also thinned easy negatives. They started from the earlier network.
The tool's own command has not been run from end to end.

### Why it did not ship

Of 950 tests of fusion that were run, six failed, which the recorded scenes had not predicted. The hand-set geometry has no alarm in the first four.

| Test | Failure |
|---|---|
| `test_poles_whose_views_do_not_overlap_keep_their_survey[2-120]` | 6 alarm frames in traffic without conflicts |
| `test_noisy_detections_cause_no_alarm_and_no_misplaced_objects[case2]` | 6 |
| `test_random_site_with_radars_publishes_its_traffic[sensor_names2-2]` | 10 |
| `test_road_users_wait_for_two_minutes[case1]` | 22 |
| `test_standing_road_user_of_one_pole_gets_an_alarm[0-0-True]` | An alarm is missing or late |
| `test_repaired_poles_of_busy_intersections_return_at_a_small_budget` | One pole stays excluded; not traced |

The first three have cameras with narrow fields, and the third and the fourth have sensors at 2 Hz. The random detectors all see 360 degrees from a corner, and none is a radar, so they
rarely show a track that leaves the view. The next attempt should add those, and score all scenes of the tests before it chooses a variant.


## Left turns

In a turn at 3.9 m/s², the filter without headings moves to its free mode and stays there for over 1.4 s after the turn, with velocity errors of 0.5 m/s.
I expected a better turning mode to end the false alarms. It halved the errors in the turn (0.59 and 0.55 m/s along and across, to 0.27 and 0.31), but the overshoot after it grew from 0.50 to 0.61, and
15 to 19 of 20 turns had an alarm in all ten settings. On random detectors, eight settings moved the mean velocity error between −0.5 and +2.4%. The filter is unchanged.
A filter that follows the turn must overshoot its end. The course from the trailing point does not, and as an input it took the alarms from 12 to 4.

## Hard starts

With the patch, both remaining misses have their last image over 0.5 s before the contact. The filter then shows 2.2 and 3.0 m/s, less than the car had in that image, and the score stays at 0.4 and 0.68.
Networks that alarm in all 40 have 60 to 90 false alarms an hour on the suite. No bound shows that the sensor forces this, so the issue stays open.

## Takeovers

The cause that [the earlier entry](late-takeovers.md) had not traced has two parts.

**A small sector keeps sending to the dead owner.** A receiver is excluded after six lost uploads, which takes one pole twelve frames. Every second image is lost for about that long.
`experiments/prompt_receiver_exclusion.patch` excludes an owner that was taken over at once, and the pole then loses at most two uploads. Six starts had 4.5 alarm frames instead of 3.3.
But 14 grazes had 9.4 instead of 10.7, one of them 2, which fails a test of `test_alarm_after_takeover.py`. I had expected more images only to help, and did not trace it.
A frame of `test_failover_between_nearly_saturated_servers_is_on_time` also took 251 ms. So the patch is not applied.

**The slot network takes a seeded slot for a young one.** It doubles the deviation of its speed, and lowers the speed by 0.4 m/s. With both patches, these are the mean alarm frames of 12 starts, with a takeover 0.9 to 1.6 s before the contact:

| | Frames |
|---|--:|
| No takeover | 6.3 |
| No takeover, but the same uploads are lost | 6.0 |
| A takeover | 3.8 |
| The slot's birth is backdated by 10 s | 4.2 |
| More travel, more evidence, or a lower bias variance | 3.3 to 3.7 |
| A stricter test for an object at rest | 3.8 |
| The old owner's motion modes | 3.4 |
| Its sums over the slot's life | 4.6 |
| Those, and the network's memory | 5.0 |
| Those, and the modes | 5.3 |

Nothing that a result holds restores the warning. The memory would add about 100 bytes per object to what the standbys receive, in each frame, so it was not built.
A slot network that is fitted on detections with takeovers is the next thing to try.

## The suite on new seeds

Without the patches, whole runs of 101 scenes with correct surveys, from seeds 2000 to 2192, warned of 90 of 98 collisions 0.5 s ahead, with 48 false alarms.
That is 92% at 43 an hour, against a target of 88% at 40. The sampling error of the false alarms is about 6 an hour. The patches were not scored on these seeds.

# Waiting road users disappeared, and buses became pedestrians

This covers `ntcip-waiting-user-below-score-084`, `ntcip-truck-published-as-pedestrian`, and the known limit of a standing person before one camera (K44).

A tester model gave four poles detection lists. A car with scores of 0.65 to 0.85 vanished 9 s after it stopped, in complete results. Buses that every pole labelled correctly were
pedestrians in 1,032 of 1,194 frames. A reviewer model found that the test of a weak camera had had its objectness raised from 0.2 to 0.5 after it failed.

## Cause

A token carries its log-odds minus the bundle's prior, logit(0.84), and the slot network reads that as a likelihood ratio. Every score under 0.84 was therefore evidence against
the object, summed over poles and frames. More generally, nothing bounded the network: it was fitted on one simulated detector, and could move existence without limit and two classes
by 8 logits, against at most 3.8 from unanimous labels. A fitted bundle could also drop every detection under a tuned probability of 0.9 on the pole.

## Fix

`fusion/unanimity.py` counts each token's vote on existence and class, and lasting votes bound the estimate and the published score for every bundle. For detections the network
now gets log-odds relative to 0.5, and `select_detections` keeps a fit from reversing a score or a class. No bundle file changed, so hashes and site files stay valid.

| Tried, on seeds 701 to 703 | Standard | Field |
|---|--:|--:|
| 0.2.0 | 97.9 | 95.5 |
| Confirm any feature slot after 4 votes | 97.1 | 94.4 |
| After 4 votes only with two poles or a certain network | 97.6 | 94.8 |
| The same without the class rule | 97.6 | 94.8 |
| Also lower the floor on existence, but not on the score, near a stronger slot (shipped) | 97.7 | 95.1 |
| Also lower it for fast slots | 97.8 | 95.0 |

Nearly all of the loss is hazard AP: the simulated false candidates are often rated as real, and now stay.

Two margins came from the codec. A class lead of 1.5 decoded as a tie at 5 to 8 bytes, so the pole sends at least 2. A log-odds of 0.5 can decode as -0.17 at 4 bytes, so a vote is positive from -0.2.
The 3-byte code has no bits for the score, so there a lasting detection with a low score is published too.

## Tests

`tests/fusion/test_detection_sweep.py` runs seeded sites through the real encoder, agent, planner and fusion. Its first 30 sites missed 21,546 of 61,808 road users and misclassified 211 before the fix, and 3 and 0 after it.
`test_pedestrian_of_one_weak_camera_is_published_at_once_with_a_rising_score` has its objectness of 0.2 again.

## What remains

With feature tokens, a candidate that one pole sees and that has never moved needs up to 24 s. The simulated encoder's false candidates look the same for that long.

## Cost of all fixes to fusion in 0.3.0

| Seeds 701 to 703 | Accuracy in 0.2.0 | In 0.3.0 | False alarms per intersection-hour in 0.2.0 | In 0.3.0 |
|---|--:|--:|--:|--:|
| Standard | 97.9 | 97.9 | 8.8 | 8.8 |
| Field | 95.6 | 95.3 | 24.8 | 29.6 |
| Field, 1 Mbit/s | 95.2 | 95.1 | 24.8 | 20.8 |
| Field, 0.25 Mbit/s | 91.8 | 91.6 | 32.8 | 52.8 |

Which fix raised the false alarms at 0.25 Mbit/s is unknown. On PETS, the fitted AP is unchanged with seven cameras. With four, that at 0.5 m fell from about 77.5 to 76.2.

Of 160 fresh sites of the sweep (seeds 5000 to 5159, with cameras, radars or both), five exceeded its limits, all with 0.5 m of noise. In total, 10 of 363,038 road users were missed and 74 misplaced, with 58 false objects and 9 alarm frames.
[Measuring the noise](bug-mislabelled-road-user-is-duplicated.md) has since removed most of them.

# One model of existence and class

## Problem

Release 0.2.0 promised that repeated scores over 0.5 are always published. Votes kept that promise: any token with
log-odds over −0.2, the prior of 1.67 included, counted towards confirmation. Lasting false candidates met the condition, so the field world had
18.6 false objects per 100 true ones. Accuracy did not show it, because AP ignores objects that rank last. Five further sets of rules
(`unanimity`, `agreement`, `second_slots`, `separation`, `lanes`) each undid one consequence.

## Options

| Option | Result |
|---|---|
| Remove the votes only | Field seeds 1 and 2: 19.1 and 18.8 false become 0.39 and 0.43, and accuracy 95.7 and 97.3 becomes 96.3 and 97.7. It leaves detections, whose scores have no known meaning, without a way to confirm a waiting person. |
| Keep the five sets of rules beside a model | Switching each off changed the scenes' error by at most 0.05 points, so they were deleted. |
| A model for detections that learns each sensor, and the slot network with a lower bound for feature tokens | Chosen. [The equations](../docs/design/fusion.md#existence) |

## Results

Tuning used seeds below 1000. These runs are closed-loop, with 25 intersections for 30 s on seeds 2000 to 2002. Error rates are per 100 true objects.
The later figures include the concurrent changes to alarms, vehicle boxes and calibration.

| Input | False | Missed | Accuracy |
|---|--:|--:|--:|
| Field, 20 Mbit/s | 18.6 → 0.70 | 0.22 → 0.26 | 96.3 → 96.4 |
| Field, 1 Mbit/s | 12.6 → 0.83 | 0.19 → 0.30 | 96.1 → 96.7 |
| Field, 0.25 Mbit/s | 5.7 → 2.0 | 1.95 → 1.64 | 93.3 → 93.3 |
| PETS 2009, test part, unfitted | 36.2 → 18.8 | 0 → 0.08 | 99.5 → 99.6 |
| Mcity, test part | 12.0 → 11.0 | 13.1 → 11.1 | 66.7 → 72.4 |

Random detector scenes 2000 to 2095, in percent of the road users:

| Scenes | Wrong | Missed |
|---|--:|--:|
| 68 without a fault | 7.7 → 3.1 | 1.8 → 2.2 |
| 14 with a knocked pole | 15.1 → 9.1 | 5.7 → 5.4 |
| 14 with a wrong survey | 21.8 → 32.7 | 9.2 → 19.3 |

The last row is worse, and two scenes (2028 and 2081) cause most of that. In both, a pole is reported as misaligned within 12 s and stays so. Why the earlier code did better there was not determined.
Only scenes with a correct survey were used for tuning, which was a mistake.

## Steps on the tuning scenes

- The first model had an error of 3.86%, against 7.99% for the rules. One test of "one body or two" for both merges and splits gave 3.42%, and the final model about 2.95%.
- Without the discount for an uncertain position, the first model had 4.29%.
- Measuring the distance between two boxes, instead of between their slots, cut the results with a second box's duplicate from 1,287 to about 240 of 1,420.
  The minimum of both distances merged groups.
- A high score is no evidence against clutter, and clutter lies where the traffic is (300 m², not 2,500). Together these cut false objects from 95 to 36 on ten cluttered sites.
- A sensor with many false detections may raise its threshold by 0.6. With 1.2, PETS had 31.6 false instead of 36.5, but waiting people would need higher scores.
- An `association_odds` of 170 to 200 lowered the error by 0.11 points, and was not shipped.

## Wrong guesses

- A stalled sensor ended its slots, which taught it that real objects are transient. Only misses now count as an end.
- Unlimited evidence from sensors that miss a standing object hid a real obstacle. It is now at most 1.5.
- The tokens' nominal variance made queued cars duplicates of each other. The measured scatter is used.
- Splitting moving vehicles hid survey errors of 3 m from calibration.
- One detection probability per sensor dropped a person whom it detected in a third of its images. Each slot now lowers it for itself.
  Making old false sources end less often also helped there, but published more clutter, and was removed.
- Labels that alternate at random saturate the class posterior, so `alternative_class` also follows the labels' shares.

## Open

About 65 parameters are set by hand, and none is fitted. Learned state is not replicated: a new owner starts from the priors and the published scores.
The CPU cost of the model was not measured separately. A poster that one pole steadily scores at 0.6 is published where no other sensor can see.

# Alarms: an expected-value rule, and the limits of the sensors

## Problem

A car that approached a standing 21 m truck got 1.2 to 1.4 s of warning although its size was
measured, and the alarm rule of [set-based fusion](set-based-fusion.md) missed its targets: 97% recall
and precision with under 5 false alarms per intersection-hour on the standard world, and 90% of both
on the field world.

Figures are from recorded uploads with seeds from 1,900,000, on which no weights were fitted: 5
intersection-hours of the standard world, 3.3 of the field world, two runs of Bologna, and 120
approaches to the truck. A triple is conflict recall, alarm precision and false alarms per
intersection-hour. Two similar fits differ by up to 1 point of hazard AP on Bologna, and 2 false alarms.

## The long truck

The suspects were the size estimate, the latency and the centre's bias towards the sensors. None was
the cause. The length was 21.6 ± 1.4 m and the centre's error −0.2 ± 0.6 m, and both made the warning
earlier. In the first hazard frame the geometry gave log-odds of about 1.7, and the pair network
subtracted up to 2.5, because no fitted driver approached a long standing vehicle without braking.
The truck's rear is uncertain by 0.1 s of travel, so a rule that waits for certainty of a hazard in
the current frame must also be late.

| Step | Alarms in the first hazard frame |
|---|--:|
| Before (48 approaches) | 40% |
| A look-ahead of 0.4 s with its own geometric baseline, and the new rule | 11 to 87%, depending on the fit |
| Late approaches to obstacles in the fitting traffic | 44 to 93% |
| Near misses outnumber collisions in the fitting traffic | 93 to 100% |

## Options

| Change | Standard | Field | Bologna hazard AP |
|---|---|---|--:|
| Before | 97.3, 92.3, 11.8 | 86.6, 89.9, 30 | 70.7 |
| Its scores with three frames at 0.5 | 96.5, 92.1, 11.6 | 85.4, 88.8, 32 | 70.7 |
| The old inputs refitted on 120 episodes; new rule with a cost of 5 | 96.3, 92.9, 10.4 | 80.3, 92.7, 19 | 70.3 |
| With the gap's trend and the sizes | 96.3, 93.2, 10.0 | 80.0, 93.6, 16 | 70.6 |
| With those and the pair's history | 96.5, 92.9, 10.4 | 81.0, 93.3, 17 | 70.9 |
| With those, the vehicle's other pairs and the slot network's corrections, but no history | 96.2, 92.8, 10.6 | 80.6, 94.2, 15 | 71.5 |
| All inputs; half as many steps again; episodes limited by hazards instead of pairs | 96.5, 95.4, 6.4 | 81.2, 93.8, 16 | |
| Final inputs and traffic, 150 episodes, layers of 48; cost of 1.5 | 97.6, 91.9, 12.6 | 89.6, 89.3, 33 | 69.7 |
| Cost of 2 | 97.0, 93.4, 10.0 | 88.2, 90.2, 29 | 69.7 |
| Cost of 3 | 96.8, 94.7, 7.8 | 84.8, 92.5, 21 | 69.7 |
| Cost of 5 | 94.9, 95.4, 6.4 | 80.8, 94.1, 15 | 69.7 |

We chose a cost of 2.5. No setting met all targets. The sizes were dropped as inputs, since they let
the network single out long trucks. Layers of 48 match layers of 64 and 128; 32 loses 0.4 of hazard AP.

## New seeds

These are whole virtual runs with seeds 301 to 304, or 1.7 intersection-hours per world. "After"
includes other changes to fusion from the same day. Most of the design seeds' gain did not carry
over: the standard world's false alarms fell from 24 to 22 in all, which is noise.

| | Standard | Its hazard AP | Field | Its hazard AP |
|---|---|--:|---|--:|
| Before | 97.6, 90.9, 14.4 | 93.7 | 84.9, 90.9, 26.4 | 88.8 |
| After | 96.6, 91.5, 13.2 | 93.9 | 85.6, 91.5, 24.6 | 89.2 |

Overlapping boxes need a score of 0.9 twice, as before. That removes 1.2 false alarms an hour on the
standard world and about 45 on Bologna, where it lowers recall from about 92 to 86%.

## A wrong width

37% of the field world's sized car tokens resolved the length but not the width, and fusion averaged
them in as 1 m. Vehicles were 6% too narrow, which was worse than the typical width of the class. Each
dimension now has its own count. Hazard AP gained only 0.1.

## What failed

- **Further noise in a mode's first frame**, for sudden braking and steering. With 37 generations of
  tuning on the 1.3 s prediction error of objects near hazards, the error fell by at most 4% before the
  slot network and 2% after it. It was removed. Eight single changes of motion parameters gained at
  most 0.5 of hazard AP.
- **Starting on a running mean of the score**, or on an output for "this conflict has lasted four
  frames", was no better than the expected value, and warned later.
- **Noise on the network's inputs** gained nothing. The mean of three networks gained 0.1 of hazard AP,
  and 0.7 on Bologna, for three times the cost.
- **No alarm for boxes that already touch** removed 1.2 false alarms an hour, and 8 points of recall on
  Bologna.

## What remains

Replacing one estimate by the truth gives these gains in the hazard AP of the plain geometry.

| True value | Standard | Field | Bologna |
|---|--:|--:|--:|
| The vehicle's velocity and heading | 1.8 | 3.5 | 9.3 |
| The other member's velocity and heading | 3.1 | 4.7 | 3.8 |
| The vehicle's position; the other's | 0.5; 1.2 | 1.8; 2.1 | 2.5; 1.5 |
| The vehicle's size; the other's | 0.2; 0.4 | 0.4; 0.4 | 0.7; −0.7 |

Of 49 false alarms on the standard world, about half were grazes within the estimates' errors, mostly
in turns. About ten were duplicate, displaced or misclassified objects, five were pedestrians who had
begun to stop, and six were the ends of alarms that began before scoring did. Of 21 missed conflicts,
nine were pedestrians who stepped out from behind a bus, and the others were grazes. On Bologna, the
scores of pairs with a pedestrian summed to 1.75 times their true count. That prompted the smaller
pedestrians and fewer collisions in the fitting traffic, which lowered its false alarms and its
recall, and left its AP unchanged.

# Set-based fusion: summed measurements, five motion modes and bounded networks

## Problem

[The first fusion](fusion.md) scored 98.8 on the standard world, 37 with sorted tokens and 24 on the
field world. It read token indices, its networks set a reversing truck's speed to 0 and called
motorcycles cars, and every object had the nominal size of its class.

Unless stated otherwise, figures are from recorded uploads of four sectors of 25 intersections and
40 s, with seeds from 1,900,000, on which no weights were fitted. These seeds are hard: release 0.1.0
scores 98.2 on their standard world. Differences of 0.5 in hazard AP are noise.

## Why the filter was replaced

The smallest fix was to delete the index feature and fit again. That leaves rare motion to the
network, which can only know the motions that it was shown. An interacting-multiple-model filter had
been rejected earlier, because it multiplies the cost of each token's update.

That cost came from applying tokens one pole at a time. Now every token is compared with the same
predicted state, and adds to one information matrix per slot. The filter runs once per slot on the
factored sum, so five modes cost 5.1 µs per 16 slots, against 4.4 for the slot network. The second
filter for resting objects, the sideslip pseudo-measurement and the manoeuvre thresholds all became
modes.

| Step | Standard | Field | Field, 0.25 Mbit/s | Bologna hazard AP |
|---|--:|--:|--:|--:|
| Five modes with guessed parameters, no networks | 87.9 | | | 57.7 |
| Networks on 40 episodes; field sensors with calm traffic only | 96.6 | 91.3 | 84.3 | 64.0 |
| 64 episodes with rough traffic; 60 more generations of filter tuning | 96.5 | 93.5 | 87.1 | 69.5 |
| From scratch on 96 episodes, with sizes, new token heads and pole calibration | 97.1 | 95.3 | 88.6 | 66.8 |
| Fast objects tracked from further out; a new planner | 97.2 | 95.4 | 89.9 | 66.0 |
| The changes below, another planner, and 52,000 more steps on 300 episodes (shipped) | 97.8 | 96.3 | 92.4 | 70.1 |

The second and third rows were fitted before the field world had been checked, and were discarded.

## Wrong guesses

- **A sensor's previous error does not help association.** Errors are correlated in time, so we
  expected "this token continues that pole's last token" to replace the token index in crowds.
  Deleting the term raised hazard AP from 86.4 to 87.1 on the field world and from 74.8 to 75.5 at
  0.25 Mbit/s, and saved a cache miss per pair. Our explanation is that it prolongs wrong assignments.
- **More filter tuning gained nothing.** 56 more generations of the evolution strategy, over 100
  parameters, moved standard from 97.3 to 97.2 and field from 95.4 to 95.4. Its cost is too noisy.
  Doubling or halving single parameters changed hazard AP by under 1 in most cases. The result was
  discarded, and six association and noise values were set by hand.
- **The bias per sensor and object** was meant for the field world's fixed errors. It gains 0.9 of AP
  at 0.5 m and nothing in accuracy.
- **Measured sizes did not by themselves give a long truck its warning time.** There were three
  further causes. The length quantizer ended at 21 m. The head's least-squares readout shrank a 21 m
  truck by 8%. Once both were fixed, the warning fell from 1.0 to 0.4 s: the geometry gave log-odds of
  4 and the pair network, which had seen almost no such truck, subtracted 5.

## Limits on the networks

The last case is the general danger, so each network output now has a bound.

| Bound | Reason | Cost |
|---|---|---|
| A state moves by at most 2.5 standard deviations | Reversing and other unseen motion | Not measured separately |
| A class logit moves by at most 4 | With 6, motorcycles had their class in 87 to 93% of frames; with 3, in 91 to 98% | With 3, Bologna's bus AP fell from 94 to 90 |
| A hazard's log-odds fall by at most 3 | The long truck | 2.5 cost 0.2, 0.7 and 1.5 of hazard AP in the first three columns above; 1.5 cost 0.5, 2.4 and 4.7 |
| Accumulated camera objectness is a floor on existence | A person whom one camera sees | None measurable |
| 36 missed detections withdraw an object | The network kept vanished objects for seconds | 0.02 |

## Smaller changes, each by itself

| Change | Effect |
|---|---|
| Track an object from 1 s before it reaches 40 m, up to 75 m | At 40 m/s, the 95th percentile of the velocity error fell from 2.5 m/s to about 1 |
| Remove a slot that never shares a pole with its neighbour | PETS without site calibration: mAP 97.6 to 98.7, and 98.2 to 99.5 with the networks off. Simulated worlds: at most 0.1 |
| Evaluate resting objects every third frame | 12% fewer slot evaluations, for 0.03 to 0.07 points |
| Mark a result with 28 objects within 5 m as incomplete | Of 150 people 0.8 m apart, 69 were published and no pole ran out of tokens, so nothing else showed the loss |

## What limits alarms

We traced every conflict of the standard world whose score stayed under 0.7. Half were pedestrians
who step out from behind a bus, most of them with few or no tokens in the first half second. The others
were turning vehicles that graze a pedestrian or another vehicle within the position error.

The rule was chosen from a grid on the design seeds. No setting reached 97% recall with under 5 false
alarms an hour on the standard world, or 90% of both recall and precision on the field world.

| Imminence at once; score twice | Standard: recall, precision, false alarms an hour | Field |
|---|---|---|
| 0.96; 0.8 | 92.7%, 96.8%, 4.5 | 78.1%, 94.1%, 14 |
| 0.8 with a score of 0.4; 0.6 (shipped) | 96.7%, 90.7%, 15 | 86.3%, 90.1%, 30 |
| 0.92; 0.5 | 96.0%, 86.3%, 23 | 89.0%, 86.6%, 43 |

Starting on the forecast of 0.3 to 0.7 s ahead added one point of recall for 10 to 20 false alarms.
Requiring 0.9 of boxes that already overlap lowered the standard world's false alarms from 24 to 19 at
equal recall. That last figure is from the reporting seeds, whose first run prompted the search for it.

## IDs after a radio outage

A replay of one fusion instance kept every ID, so we believed that this was fixed. In a cluster, 17 to
100% of the standing objects still got new IDs. The outage changes the owner, and the new owner was
seeded from an outcome in which most intersections abstained. It now takes each intersection's last
result of the past 6 s. Sixteen runs then had no switch.

## A latency that all poles share

It cannot be observed, because the whole scene is merely shifted in time. In the fitting data, sensors
that measure sizes are usually late, so the slot network may learn to move their objects forwards.
The correction is bounded like any other, and the accuracy table in `docs/design/fusion.md` has the field
world with no latency and with a long one.

## A standing person whom one camera sees

The floor on existence applied only after about 20 s of weak objectness. The table gives the share of
frames in which a standing person was published, 1 to 1.5 s after the first camera token at the start
of a run, for 80 people per world.

| Option | 120° cameras | 60° cameras | Cost |
|---|--:|--:|---|
| The network alone | 83 to 92% | 74 to 77% | |
| A floor of 0.14 on existence from the second token | 96 to 97% | 85 to 87% | 0.2 points at 0.25 Mbit/s |
| That floor on the score only, with more weight per token (shipped) | 96 to 97% | 86 to 88% | Under 0.1 points; 1 more object of low score per field result, and 6 at 1 Mbit/s |

The first version let the faster sum confirm objects too. At 1 Mbit/s, false objects with a score above
0.5 then rose from 0.31 to 1.0 per result, which mAP did not show. The probable cause is that poles
send their most confident tokens first. Confirmation went back to the slower sum, which gives 0.42.
A person with an objectness of 0.2 therefore needs over 15 s to pass 0.5. The table was measured
before that change.

## Fitting again

After 5,000 steps from random weights, Adam reached a held-out loss of -0.840, and SOAP -0.889 in the
same time, so SOAP replaced it. The shipped weights, which had over 30 times the training, have -0.989;
they were fitted on episodes with the same seeds. 8,000 further steps from them gave -0.986.

`--refine` ran from start to end in 5 minutes on 4 cores, with `steady_period_frames = 2`.
[Its result was worse](fusion-cpu.md), so the shipped slot weights are unchanged. A whole fit from
random weights has still not been run as one command.

# Weak radar ghosts beside the lanes were published

**Found by** a tester model, on real processes, as a regression of [bounded misses](bounded-misses.md). A radar reported a ghost at 0.6, 17° beside 30% of the moving cars,
inside the declared fields of two cameras. Of 1,000 results, 86 to 200 had a false alarm, against 0 to 7 before.

**Cause.** At 5 bytes, a radar's score has three bits, and decodes to 0.51, 0.69 or 0.82. The ghost therefore counted as confident, which limits the misses to 1.5, and the cameras had seen no traffic there.
Only a ghost right behind an object was exempt. Even unlimited misses of two cameras do not outweigh that score.

**Fix.** `existence/echoes.py` tests the geometry instead. A weak target of a radar alone is an echo if it has always moved with a confirmed object: behind it, at its range and another bearing, or abreast and further away.
An echo is an explanation of its own, with odds of exp(M − 1.5), so it is still published where no other sensor can see.

The scenes have signalized traffic, 2 to 4 poles and one radar, for 60 s. Half declare their fields. The radar adds ghosts at 0.6 for 30% of the vehicles, with random angles and distances.
In the last column it is instead the only sensor that sees those vehicles and all cyclists, at 0.72. Cells are false objects per 100 road users and alarms, of 15 scenes. No road user was missed in the first three columns.

| Version | Side lobe | Second reflection | Wall | Missed per 100, and in the worst scene |
|---|---|---|---|---|
| Seeds 800 to 814: before | 5.3, 1,187 | 1.9, 177 | 5.0, 574 | 0.01, 0.07 |
| A slot is an echo while it has recently had a source | 0.2, 13 | 0.5, 10 | 2.0, 184 | 0.96, 5.2 |
| A slot that has once moved alone for 0.8 s never is, nor one that stands; a radius of 30 m | 0.1, 13 | 0.5, 20 | 0.3, 32 | 0, 0 |
| New seeds 1000 to 1014: before | 6.0, 1,587 | 3.0, 307 | 5.3, 685 | 0, 0.02 |
| Nor one that another sensor has followed | 0.4, 21 | 0.9, 45 | 0.3, 0 | 0, 0 |
| Nor one that may be a cyclist, [as below](#a-hidden-cyclist) (chosen) | 1.4, 515 | 2.3, 433 | 0.5, 35 | 0, 0 |

The second row looked like a fix until its last column was measured: cars that leave a queue together travel in lockstep for seconds.
More bits for the score were not tried. They would change the released bundle, and a ghost at 0.7 would remain.

**Tests.** `tests/fusion/test_radar_ghosts.py`.

**Cost.** A real vehicle is withheld if only a radar detects it, below 0.77 and below its usual scores, while cameras face it, and it has kept an echo's position since it came into view. That lasts until it stops, or has left that position for 0.3 s.
A standing ghost is still published. No physical radar was tried.

## A hidden cyclist

A tester model broke the first version of this rule on real processes. A cyclist whom only the radar saw rode beside a car, and was absent from 226 of 240 results. Three of four right hooks then had no alarm.
My sweep had cyclists, but none that kept pace with a car. An echo and its source must now both be motor vehicles. Since many radars call everything a car, a target within 6 m of a source below 8 m/s is kept too.
An echo is also published from its third frame without a source. That gives back a third of the false alarms of side lobes, and second reflections have more alarms than before the rule, but fewer false objects.
The likely cause is ghosts of vehicles that start or stop. Counting such frames against the echo, as the first attempt did, left 2.0 and 2.5 false objects.

## False objects amid clutter

Bounded misses had also raised those from 4.2 to 7.7 per 100, since a sensor that had seen no traffic at a place no longer counted there. That protects a weak road user behind a building from being taken for a permanent source.
But clutter and transient sources lose their odds with time, so misses only delay a road user in those terms. They now count there, up to 1.5.

| Misses where a sensor has seen no traffic count | False, missed per 100 amid clutter | False on fitted PETS |
|---|---|--:|
| Nowhere (before) | 7.1, 2.75 | 9.7 |
| For clutter and transient sources | 5.3, 2.82 | 9.2 |
| Also in the decay of support and motion | 4.5, 2.90 | 9.4 |
| Everywhere, which erases that road user | 4.5, 2.91 | 9.4 |
| As in the third row, but up to 1.5 (chosen) | 4.5, 2.92 | 9.1 |
| That, with [the lower rate of transient sources](bug-weak-detection-late-after-start.md) (reverted) | 5.0, 2.95 | 9.3 |

So PETS did not rise from 4 to 10 through the misses. That came with [the fit's wider gates](bug-fitted-bundle-lost-precision.md), which gained 9 points of AP, and it is unchanged.
Each figure is one run. Unfitted PETS moved between 26 and 36 without a pattern, from 31, and is 28 in the chosen version.

The 81 external scenes with correct surveys among seeds 5000 to 5095 have an error of 2.9%, 88.5% of the collisions warned and 19 false alarms an hour, before and after.

## The velocity of an echo

A tester model found that a cyclist 8 m behind a car was still absent from 402 of 412 results. And the exception for cyclists caused about 85% of the remaining false alarms.

A side lobe turns its source's velocity, and a second reflection adds to its tangential part. A road user who keeps pace has the source's velocity. Each image in which those predictions differ by 0.6 m/s now adds evidence for one of them.
Enough of it ends the exception for a cyclist, or ends the suspicion. The exception then covers any distance behind a slow source.

The first columns are as above, on seeds 1000 to 1014. The last has 48 scenes with a weak radar-only car that keeps pace at a random offset, in the same or the next lane.

| Version | Side lobe | Second reflection | Wall | Missed of 6,296 |
|---|---|---|---|--:|
| Before | 1.4, 514 | 2.3, 413 | 0.5, 35 | 64 |
| With that evidence | 0.5, 20 | 1.6, 236 | 0.5, 35 | 1 |
| And an exception for every slow target | 0.5, 26 | 2.1, 293 | 3.9, 351 | |
| Only within 6 m to the side (chosen) | 0.5, 20 | 2.0, 293 | 0.5, 35 | |

With the evidence, no cyclist was missed in 96 scenes beside a car, and the same 25 of 48 right hooks had an alarm. The tester's cyclist is now absent from 2 of 412 results, as without the car.

Two cases have the detections of both a ghost and a road user, and are expected failures: a car abreast like a mirror image (`abreast_of_another`), and the reflection of a slow car that drives along the line of sight (`slow_car_is_never`).

# How much a neighbouring intersection's tokens count

A shard has one slot table, but calibration compares only the poles of one intersection. An error that a neighbour's poles share therefore displaced or duplicated
the cars of an exactly surveyed intersection (`bug-range-corrupts-neighbour.md`). The neighbour must still supply what the own poles do not see.

## Options

Dropping foreign tokens near a centre whose poles work was rejected without a run. It loses hidden road users, and leaves the neighbour's coverage map without witnesses there. These were built:

1. Offer each foreign token first to the slots that own poles report, with a survey variance of (3 m)² + (0.02 × range)². Associate the others as usual.
2. Also forbid such a slot to take a second token of that sensor. In option 1, a hidden car 7 m behind a visible one was absorbed. My guess, partial uploads, was wrong: both tokens were in one upload.
3. Also learn the mean offset of those matches, per pole and bearing, and keep match and variance only while it exceeds 1.5 m or has under five samples.
4. Trust a pole from the start, and require 1.5 m plus the standard error of the mean. **Chosen.**

The street is `tests/support/sector/neighbour_poles.py`, seeds 100 to 107, 150 frames each, at a spacing of 170 m unless stated. Cells are missed and false cars per 100, and alarms.

| Neighbour's poles | Before | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| Exact | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| 3 m across the street | 31, 61, 340 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| The same at 0.05 Mbit/s | 24, 58, 546 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| 3 m along it | 0, 49, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| 5 m across | 5.9, 91, 1,266 | 0, 0.2, 0 | 0, 1.3, 0 | 0, 1.3, 0 | 0, 1.3, 0 |
| 8 m across | 0, 88, 1,321 | 0, 78, 921 | 0, 80, 996 | 0, 80, 996 | 0, 80, 990 |
| Turned by 1° | 2.5, 29, 168 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0.1, 0 |
| Turned by 2° | 0.5, 94, 810 | 0, 6.3, 0 | 0, 6.3, 0 | 0, 6.3, 0 | 0, 6.3, 0 |
| 3 m, 120 m apart | 7.6, 94, 1,714 | 0, 0.2, 6 | 0, 0.2, 6 | 0, 0.2, 6 | 0, 0.2, 6 |
| 3 m, 70 m apart | 9.9, 98, 2,516 | 0.2, 4.1, 419 | 0.2, 4.1, 419 | 0.1, 4.0, 429 | 0.1, 4.1, 441 |
| Exact; own poles see nothing, or miss a lane | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Exact; own poles miss the west half | 0, 0, 0 | 6.1, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |

Option 2 looked finished, until the field world (seeds 11 to 16, 50 intersections, 30 s) showed what well-surveyed neighbours contribute at 100 m:

| | Accuracy | mAP at 0.5 m | Missed and false per 100 | False alarms an hour |
|---|---|---|---|---|
| Before | 96.6 | 79.0 | 0.32, 0.68 | 29.6 |
| 2 | 96.3 | 71.6 | 0.48, 0.64 | 29.6 |
| 3 | 96.5 | 78.4 | 0.36, 0.68 | 30.8 |
| 4 | 96.6 | 78.9 | 0.34, 0.68 | 29.2 |

Option 3 also changed worlds with exact surveys, since every pole started as suspect. Two tests failed with it, and pass with option 4: the reports of moved poles at a small budget
(6 of 9 within 3 s), and the rounding error of the slot network on a recorded episode (0.058). Option 4 costs a little near its threshold: a shift of 2 m puts 2.1% of the cars over 1 m off, against none with option 3.
Only one threshold was tried. `benchmarks.sensor_layouts` has one intersection, and so no foreign tokens.

## Large offsets

Beyond about 6 m, the widened match loses against a birth, and a larger variance only lowers its density. `survey_offsets.py` therefore looks for one offset between the slots that such tokens start and the own poles' slots that move in lockstep with them.
Once four vehicles have shown it, it is subtracted from the pole's foreign tokens. That also corrects the cars that only the neighbour sees.

Cells are false cars per 100, from 6 to 21 s and from 21 to 36 s after the start, on the new seeds 200 to 207.

| Neighbour's poles | Before | After |
|---|---|---|
| 8 m across | 81, 81 | 8.7, 0 |
| The same at 0.05 Mbit/s | 81, 82 | 22, 0 |
| 12 m along | 67, 65 | 12, 0 |
| 11 m along and across | 83, 82 | 11, 0 |
| Turned by 4° | 94, 95 | 38, 1.2 |
| 8 m across; own poles miss the west half | 91, 91, and 45 missed | 24, 0, and 3.6 and 0 missed |
| Exact, with or without hidden cars; 3 or 5 m; 2°; 3 m at 70 m | | Unchanged |

The danger is a false offset. The hardest scene has exact surveys, and two dense lanes with one speed, of which each intersection sees one.

| Version | That scene, with lanes 9 or 10 m apart |
|---|---|
| Three vehicles, a tolerance of 2.5 m or 30% | All 6 seeds had up to 12% false and 20% missed cars. It had passed every other test. |
| 1.2 m along the line of sight, and a mismatch costs 2 | None, but tokens are too coarse for that tolerance: at 8 m, 43% were still false after 21 s. |
| Offsets between slots instead of tokens, and the wide tolerance once applied | 1 of 6 |
| Four vehicles (chosen) | None of 12 |

With the first version, `benchmarks/fusion_accuracy.py` on seeds 41 to 43 lost at most 0.1 points of accuracy in any world. The work is one search per unmatched foreign token in every seventh frame.

**Found on the way.** With those lanes 3.5 or 7 m apart, 8 to 41% of the cars are missed, before and after. My guess was that the mean offset made the pole suspect, but also requiring a small scatter of the offsets changed no figure.
So the ordinary association probably joins them, since a token from 170 m is metres uncertain. [Both were causes](bug-neighbours-lane-joined.md).

## Failovers, and a flag

Snapshots now carry the large offsets, keyed by all surveys within 350 m. A pole with a probable one is disputed: both intersections are `unverified`, and no alarm rests on its tokens alone at the other one.
Once an offset applies, the slots of the uncorrected tokens are removed. [Platoons](bug-platoon-teaches-survey-offset.md) added one more condition.

Cells are false cars per 100 and alarm frames, on seeds 200 to 205: from 6 to 14 s after the start, and for 8 s after a failover at 21 s.

| Neighbour's poles | Start, before | Now | Failover, before | Now |
|---|---|---|---|---|
| 8 m across | 23, 65 | 19, 34 | 51, 157 | 0, 0 |
| 12 m along | 22, 0 | 18, 0 | 43, 0 | 0, 0 |
| Turned by 4° | 29, 0 | **36**, 0 | 63, 0 | 19, 0 |
| 8 m; own poles miss the west half | 46, 0 | 42, 0 | 57, 0, and 14 missed | 2.3, 0 |
| 3 m at 70 m | 4.7, 67 | Unchanged | 7.9, 65 | Unchanged |

**Failed.** A pole that took over the evidence of another with the same candidate cut the first cell to 11. But it also established a false offset between two exactly surveyed lanes, with 28 missed and 93 false cars.

Poles with a small mean offset were first disputed too, and near the border also at their own intersection. At 70 m that cut the alarm frames from 67 to 25 in six scenes, and left the false cars at 4.9%.
But in the field world without a fault, 25 to 34% of the poles have such an offset at any time, so it is no evidence of a wrong survey. No pole there had a large one, in three runs of 60 s.

## What remains

- After a start, a large offset doubles cars until four have passed both intersections' poles. `status` does not name the neighbour.
- Where two circles of 40 m overlap, each survey rules its own half, and a car can be doubled at the border.
- A road user that only the neighbour sees has the neighbour's error, unless that is large.
- Small offsets are not in the snapshot. With 3 m, the 8 s after a failover have 1.4 false cars per 100.

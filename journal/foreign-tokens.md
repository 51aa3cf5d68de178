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

## What remains

- Beyond about 6 m, the widened match loses against a birth. A larger variance cannot help, because it lowers the density. That needs an estimate of the offset from whole patterns of traffic.
- Where two circles of 40 m overlap, each survey rules its own half, and a car can be doubled at the border.
- A road user that only the neighbour sees has the neighbour's error.
- The offsets are not in the snapshot, so a new owner trusts a wrong neighbour for its first samples. A failover was not measured.

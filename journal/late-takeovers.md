# A takeover just before a collision, or at the end of a turn

## Problem

With [the learned noise and the geometric score](detection-alarms.md#takeovers), a takeover 1.4 s before a graze left 0.4 s of warning,
and one at the end of a left turn nearly always caused a false alarm. A new owner also listed a waiting car of near-side cameras more than once.

## Causes

A script copied parts of the old owner's state into the seeded slots, one part at a time. My first guess was the learned noise alone, and it was not enough.

| Copied or changed | Alarm frames of the test's graze | Left turns with an alarm, of 12, for a takeover 0.8, 0.4 and 0 s before the turn ends |
|---|--:|--:|
| No takeover | 11 | 5, 5, 5 |
| Nothing | 2 | 12, 12, 11 |
| The sensors' noise | 2 | not measured |
| The noise, and the motion modes | 11 | 12, 11, 10 |
| The noise, and that no heading is measured | 10 | 12, 10, 11 |
| The previous row, and the acceleration from two results | not measured | 12, 10, 10 |
| Instead, the slot network's memory | not measured | 9, 9, 10 |
| Instead, the frames in motion, for moving vehicles only | not measured | 11, 10, 11 |
| Instead, those frames for every vehicle with a known axis | not measured | 10, 7, 4 |

- **A seeded heading counted as measured for 0.7 s,** although the detector had none.
- **The turn's alarm came from the waiting truck.** The slot network took it for an object that had never moved.
  Without measured headings, a known axis shows that it has.
- **The modes started from the prior of a new object.** The steady mode had 35% instead of about 90%, and the published position variance
  was 4 to over 50 times the filter's. The test's graze passed without this, but 24 other grazes had not improved at all.

## The fix

The snapshot for the standbys now carries each detector's noise, whether it measures headings, and each intersection's reference point.
The other changes apply only to intersections without measured headings, because [an earlier attempt](bug-takeover-weakens-alarms.md) harmed the others.

Seeding every object as a settled filter raised the mean alarm frames of the 24 grazes from 5.2 to 6.5, and to 7.3 with a tenth of the position variance.
But the first two turn figures rose from 6 and 6 to 11 and 11. So only an object whose velocity was constant over the last 0.4 s is seeded that way,
with a quarter of the variance: 7.1 frames, and 8, 7 and 4 turns. A smaller velocity variance and a seeded acceleration each gained at most 0.4 frames, and were dropped.

These figures are from new seeds, in virtual time. The collisions have one or four poles, 0.05 to 0.25 m of noise, and a takeover at a random time in the last 1 to 2.2 s.

| | Mean alarm frames of 40 grazes | Of 40 starts | Left turns with an alarm, of 24 |
|---|--:|--:|--:|
| 0.3.0, no takeover | 11.5 | 5.0 | 24 |
| 0.3.0 | 9.9 | 3.2 | 24, 16, 1 |
| Now, no takeover | 12.5 | 7.9 | 8 |
| Without the sensors' snapshot | 8.8 | 4.5 | 24, 24, 17 |
| With it | 9.7 | 5.4 | 8, 10, 3 |
| And with settled filters (chosen) | 10.6 | 5.7 | 9, 14, 3 |

The last step trades a few false alarms in a turn for earlier warnings.

## What remains

A takeover still costs about 0.2 s of warning. For starts, even the old owner's exact modes did not restore it; the cause is not traced further.
The test is `tests/known_issues/test_late_takeover.py`. The existence model's sensor statistics and the delay jitter are not handed over.

A later trace found the cause for starts. The old owner needs about 0.8 s to recognize one, and meanwhile publishes the car as standing, with a position variance far above the filter's.
The new owner therefore takes the first metre for a correction of the position. Cells are mean alarm frames of ten seeds, against 8.6 without a takeover.

| A steady standing seed has | Takeover 2 s before the contact | 1.5 s | 1.2 s | 0.9 s |
|---|--:|--:|--:|--:|
| A quarter of the published variance (shipped) | 7.5 | 6.3 | 4.8 | 4.2 |
| 3% of it | 7.5 | 6.4 | 5.8 | 4.2 |
| And 15% in the accelerating mode | 7.4 | 6.3 | 6.6 | 4.2 |

That helps at one instant only, and would let poles' lasting offsets start every waiting car, which I did not measure. It did not ship. The evidence for a start is in no result, so the standby needs the filter's state or the last second's tokens.

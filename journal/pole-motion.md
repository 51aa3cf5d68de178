# Measuring a pole's motion from its own sightings

## Problem

[Calibration](pole-calibration.md) compared poles with each other, and noticed a jump in a pole's own
view only in complete uploads. At 0.25 Mbit/s in the field world, moving a quarter of the poles by 3 m
cost 5.8 and 6.5 accuracy points on seeds 7301 and 7302. Traces showed that most of the loss was at
intersections with two or more moved poles, where healthy poles were corrected to match moved ones.

## Choice

Each pole keeps its sightings of the last 2 s as landmarks. When new sightings stop matching them,
the landmarks are held and a rigid motion is fitted. This is a much stronger test than a comparison
of poles, because the pole's fixed error per object cancels, its stationary clutter counts too, and
no object has to be seen by two poles. It also says which pole has moved.

An occupancy map per intersection was rejected on paper, because a moved pole contaminates it before
it is found. So was a cumulative test over a grid of shifts, for an estimated 0.2 ms per frame.

## What was tried

These runs had 25 intersections of the field world at 0.25 Mbit/s. "Wrong" is the share of
pole-frames with an estimate more than about 1.5 m off. Two figures are seeds 1 and 2.

| Change | Effect |
|---|---|
| Fit and apply the motion. | 3 m: 5.3% and 9.4% wrong to 1.1% and 0.7%; median delay 2 s to 0.35 s. All 5° got worse, 8.1% to 10.8%, because the heading prior undid the turn. |
| Also add the motion to the prior. | Dropped: a fit that was 3° off stayed so. A bug in that run inflated the other errors. |
| A displaced pole loses its survey prior and most damping, and a long step restarts the estimate. | 30 m: 11.0% to 5.0%. 3 m with 5°: 2.3% to 1.2%. It was meant for wrong surveys, and did nothing for them. |
| Movement raises the odds of the prior's gross component, and turned members count as a common heading. | All 5°: 11.9% to 5.1%. |
| Hold landmarks below a score of 1.0 per sighting instead of 1.3. | Fewer fits, which had cost 180,000 cycles per frame, but all 5° went from 8.6% and 5.1% to 12.1% and 7.3%. |
| Raise that level after other faults in the sector; a turned pole keeps its position prior. | All 5°: 5.7% and 4.6%, measured together. |
| Anchoring weights the prior by 0.55. | Survey 3 m wrong, 60 s, three seeds: 3.0%, 4.3% and 6.2% to 3.4%, 3.3% and 6.2%. Healthy poles reported without the ambiguity mark: 4 to 1. |
| Other poles confirm or refute a motion, and the survey prior of a moved pole ends at 0.9 m. | Half of the poles moved 3 m: 5.6% and 5.3% to 1.1% and 1.1%, measured together. Before, one healthy pole in three sector-minutes was moved by 7 m for 1.6 s, probably because of a platoon. That has not recurred, but it was seen only once. |

## Result

Each cell gives mAP and accuracy, each the lower of the new seeds 7301 and 7302, by budget in Mbit/s.
The runs use the replay of `benchmarks/accuracy` with 25 intersections for 20 s, and the score
includes the time until the correction. Poles move after 2 s, or after 0 s if all of them turn. A
wrong survey is in the layout from the start of the warm-up.

| Fault | Standard, 20 | 1 | 0.25 | Field, 20 | 1 | 0.25 |
|---|---|---|---|---|---|---|
| None | 99.8, 98.2 | 99.4, 98.2 | 98.1, 95.5 | 98.5, 93.9 | 98.2, 94.1 | 96.6, 91.1 |
| Moved, 8° | 99.8, 97.9 | 99.2, 97.3 | 98.1, 95.7 | 98.5, 94.1 | 97.9, 94.1 | 95.8, 90.0 |
| Moved, 15° | 99.8, 98.3 | 99.3, 97.5 | 97.9, 95.5 | 98.5, 93.8 | 98.1, 94.0 | 96.3, 91.2 |
| Moved, 90° | 99.7, 98.6 | 99.2, 97.5 | 98.1, 95.7 | 98.6, 94.6 | 98.3, 93.8 | 95.6, 88.8 |
| Moved, 3 m | 99.7, 98.5 | 99.2, 97.9 | 98.0, 95.3 | 98.6, 94.0 | 98.2, 93.8 | 95.6, 90.8 |
| Moved, all 5° | 99.7, 97.8 | 96.2, 95.2 | 97.6, 94.4 | 98.3, 93.9 | 97.8, 93.1 | 94.6, 88.5 |
| Survey, 8° | 99.8, 98.2 | 99.1, 97.8 | 97.5, 95.8 | 97.9, 93.3 | 97.4, 93.3 | 93.9, 87.2 |
| Survey, 15° | 99.8, 98.2 | 99.3, 98.1 | 97.6, 94.1 | 98.4, 93.5 | 97.8, 93.3 | 94.4, 89.2 |
| Survey, 90° | 99.8, 98.2 | 99.4, 98.2 | 98.2, 96.5 | 98.5, 93.9 | 97.8, 93.7 | 95.3, 90.6 |
| Survey, 3 m | 99.8, 98.4 | 99.2, 98.0 | 97.7, 96.0 | 98.0, 93.4 | 94.2, 90.3 | 90.7, 86.8 |
| Survey, all 5° | 99.4, 98.5 | 98.9, 97.7 | 97.3, 94.7 | 97.2, 93.4 | 96.8, 92.9 | 91.4, 86.9 |

In all 132 runs, every faulty pole was corrected and reported by the end, and no healthy pole was
excluded. In the 72 runs without a wrong survey, no healthy pole got a reportable correction. In the
60 with one, 11 did for a while. Counting also the poles that `status` reports because their
intersection is ambiguous, 9 healthy poles were reported at some time after moves and 62 after wrong
surveys; 3 and 5 of them still were at the end.

Without faults, calibration took 0.24, 0.26 and 0.16 of the CPU time of the rest of fusion at 0.25, 1
and 20 Mbit/s in the field world, against 0.22, 0.23 and 0.15 before. The increase includes changes to
the latency search that were made at the same time. Searches, at about a million cycles each, take a
quarter of the time in these short runs, until their initial credit is spent.

## Open

- A survey that is 3 m or 8° wrong takes 3 to 4 s to find at 0.25 Mbit/s in the field world, and
  longer where two poles of an intersection are wrong alike.
- With four wrong surveys, an intersection was still shifted after 60 s. It was marked ambiguous.
- A survey that shifts all four poles alike is neither corrected nor reported.

# Calibrating poles by comparing their tokens

## Problem

The vote in [degraded-poles.md](degraded-poles.md) covered rotations of up to 12° and needed heading
measurements. One pole in four surveyed wrongly by 15°, 90° or 3 m, or lagging by 300 ms, caused over
2,200 false alarms per intersection-hour and no report. With every heading 5° off, mAP was 32.

## Choice

Comparing tokens with fused objects was rejected on paper: when all poles are wrong, each has its own
duplicate objects and agrees with them. Tokens are compared with other poles' tokens instead, and
one estimate covers all poles of an intersection. `src/polefuse/fusion/calibration/__init__.py` describes the result.

## What was tried

These runs had 12 intersections and one seed each, and most used the previous filter.

| Observation | Change | Effect |
|---|---|---|
| With three of four poles displaced, the healthy one was moved to match a faulty one. | Neighbouring intersections choose the anchor. | 12 of 12 found instead of 8; mAP 94.6 to 98.1. |
| One search sees too few fast objects to find 300 ms. | Evidence accumulates per latency. | 12 of 12 found instead of 10; median 2.0 s to 0.9 s. |
| Counting misses in partial uploads excluded healthy poles at 0.12 Mbit/s and under `filling`. | A partial upload counts in proportion to its tokens, and any match refutes. | Worst healthy evidence in those runs 14 to 1.4; exclusion needs 7. |
| Coincident clutter raised the variance scale to 11. | Pairs are weighted by existence. | 3.0, together with a new token head. |
| The same clutter counted as missed objects. | Only confirmed objects count. | Evidence 6.7 to 2.2, together with the new filter. |
| A faulty pole got a negative latency, so its three neighbours were excluded as stale. | Only a confirmed pole may shift the others. | That test excludes no healthy pole. |
| After a repair, all four poles could stay 300 ms late. | The lowest latency is held at its prior. | Poles still reported after 7 s: 8 to 0. |
| At 4 Hz, single comparisons caused latency changes. | One comparison adds at most 5 to the log-odds. | False reports in 70 s: 3 to 0. |
| A latency explained part of an offset and blocked the search for 4 s. | Latency no longer uses the candidate. | That test is correct from 3 s. |
| A crowd overflowed the pair list, and a 3.8 m shift was adopted. | Scores no longer depend on the list. | 99 objects to 64, the true number. |

One guess was wrong: estimates of 2° on healthy field poles looked like drift, but mostly followed
the true errors. In 40 s the field world's pose error falls from 0.47° and 0.35 m to 0.25° and
0.21 m, which is about the part that four poles share and no comparison can show.

## First result

`benchmarks/pole_calibration.py --duration-s 20`, with 25 intersections and the first weights of the
set-based filter. A random quarter of the poles degrade at once after 2 s, and the score includes the
time until they are corrected. `inf` means that a pole was not reported in the remaining 18 s. One
false alarm is 7 per hour.

| World | Mbit/s | Fault | Seed | mAP | Accuracy | False alarms per hour | Seconds until reported: median, last | Healthy poles ever reported, excluded |
|---|---|---|---|---|---|---|---|---|
| standard | 20 | none | 4101 | 99.7 | 96.4 | 7 |  | 0, 0 |
| standard | 20 | 8deg | 4101 | 99.6 | 96.3 | 14 | 0.6, 1.2 | 0, 0 |
| standard | 20 | 90deg | 4101 | 99.7 | 96.3 | 36 | 0.6, 1.2 | 0, 0 |
| standard | 20 | 3m | 4101 | 95.8 | 90.0 | 36 | 0.7, inf | 3, 0 |
| standard | 20 | all-5deg | 4101 | 98.8 | 94.4 | 65 | 0.8, 3.1 | 0, 0 |
| standard | 20 | 300ms | 4101 | 99.2 | 92.1 | 137 | 2.7, inf | 0, 0 |
| standard | 20 | 30m | 4101 | 97.4 | 89.1 | 158 | 1.9, inf | 1, 1 |
| field | 20 | none | 4101 | 99.5 | 96.5 | 7 |  | 0, 0 |
| field | 20 | 8deg | 4101 | 99.3 | 96.3 | 14 | 1.3, 13.3 | 0, 0 |
| field | 20 | 90deg | 4101 | 99.1 | 95.7 | 22 | 1.2, 7.1 | 0, 0 |
| field | 20 | 3m | 4101 | 91.7 | 85.5 | 79 | 1.9, inf | 1, 0 |
| field | 20 | all-5deg | 4101 | 94.9 | 91.5 | 58 | 1.2, 7.1 | 0, 0 |
| field | 20 | 300ms | 4101 | 98.7 | 92.9 | 58 | 6.7, inf | 0, 0 |
| field | 20 | 30m | 4101 | 96.7 | 88.3 | 65 | 3.1, inf | 0, 0 |
| field | 0.25 | none | 4101 | 96.5 | 91.1 | 43 |  | 0, 0 |
| field | 0.25 | 8deg | 4101 | 90.3 | 81.8 | 29 | 3.3, 16.0 | 0, 0 |
| field | 0.25 | 90deg | 4101 | 94.8 | 85.3 | 65 | 2.5, 9.2 | 0, 0 |
| field | 0.25 | 3m | 4101 | 86.3 | 79.1 | 58 | 7.2, inf | 1, 0 |
| field | 0.25 | all-5deg | 4101 | 72.6 | 67.9 | 50 | 5.0, inf | 0, 0 |
| field | 0.25 | 300ms | 4101 | 94.8 | 85.3 | 58 | 9.8, inf | 0, 0 |
| field | 0.25 | 30m | 4101 | 88.9 | 70.1 | 274 | inf, inf | 0, 0 |

Calibration takes 0.33 to 0.36 ms per sector and frame once settled, 0.5 to 0.6 ms in the first 15 s,
and at most 1.4 ms, on a busy machine.

## Offsets, several faulty poles and small budgets

Nearly all of the remaining loss was at intersections with two or more faulty poles. "Wrong" below is
the share of pole-frames with a wrong estimate. The first four changes were measured together, each
on the fault that it addresses, so their separate gains are not known.

| Cause | Change | Effect |
|---|---|---|
| Pairs cannot show which pole has changed. | Each pole is compared with its own previous upload. | 3 m, field: 8.9% wrong to 3.7%; healthy poles reported 2 to 0. |
| Exclusion needed two witnesses. | One unmoved pole suffices against a moved one. | 30 m, standard: 20 of 25 excluded to 25. |
| Each intersection found a common heading error alone, and at small budgets a candidate's initial weight decayed on frames without new tokens. | Intersections share the heading, and the weight decays with the share of new sightings. | All 5°, field, 0.25 Mbit/s: 31.9% wrong to 11.4%. No extra bytes were needed. |
| Latency evidence ignored pedestrians and the sector's other faults. | Both count. | 300 ms: 3.0% wrong to 1.7% (standard), 7.0% to 5.3% (field). |
| Two poles that moved alike ended each other's suspicion, and single correspondences are noisy. | A moved pole stays suspect, and translations are also drawn from two correspondences. | 3 m, field: 3.7% wrong to 2.3%. |
| A pole beyond the search range was fitted to coincidences, and faulty poles could outvote a healthy one. | A poorly matched pole is searched up to 40 m away. | Survey 30 m wrong, field: 18.0% and 11.2% wrong to 7.7% and 2.9%. For a move during the run, 5.3% to 7.9%, since exclusion had counted as right. |
| The narrow heading prior kept a rotation absorbed in the offsets. | The prior widens with displacement, and anchoring prefers the sector's heading. | All 5°, field: 6.5% wrong to 4.4%. 30 m at 0.25 Mbit/s: 13.7% to 10.6%. |
| With all four poles moved, one was taken as the anchor. | The mean position is preferred. | Little: reported after 15 to 18 s instead of never (standard), and mAP is unchanged. |

Giving the filter a latency from log-odds of 4.5, before its adoption, lowered the false alarms of
four runs from 65 to 56 per hour on average. It was rejected because healthy poles reach 5.2.

On seeds 5201 and 5202, which guided these changes, the field world's mAP with 3 m rose from 93.2 and
89.3 to 96.9 and 98.6. With all poles 5° off at 0.25 Mbit/s it rose from 65.1 and 77.5 to 91.7 and
90.5, and seeds 6101 and 6102 gave 89.9 and 89.6. In the next table, the fault starts after 5 s for
seed 6203 at 20 Mbit/s, and otherwise at 0 s. Seeds 6101 and 6102 each displace all four poles of one
intersection.

| World | Mbit/s | Fault | Seed | mAP | Accuracy | False alarms per hour | Seconds until reported: median, last | Healthy poles ever reported, excluded |
|---|---|---|---|---|---|---|---|---|
| standard | 20 | 3m | 6101 | 93.0 | 91.6 | 43 | 0.5, 15.4 | 0, 0 |
| standard | 20 | 3m | 6102 | 97.3 | 93.9 | 65 | 0.4, 18.0 | 0, 0 |
| field | 20 | 3m | 6101 | 91.1 | 87.6 | 14 | 0.5, inf | 0, 0 |
| field | 20 | 3m | 6102 | 94.9 | 92.0 | 36 | 0.5, inf | 0, 0 |
| standard | 20 | none | 6203 | 99.8 | 99.2 | 0 |  | 0, 0 |
| standard | 20 | 3m | 6203 | 99.8 | 98.8 | 29 | 0.5, 1.0 | 0, 0 |
| standard | 20 | 300ms | 6203 | 99.8 | 94.9 | 94 | 1.3, 5.0 | 0, 0 |
| standard | 20 | 30m | 6203 | 99.8 | 98.4 | 29 | 0.5, 1.5 | 0, 0 |
| field | 20 | none | 6203 | 99.6 | 95.3 | 29 |  | 0, 0 |
| field | 20 | 3m | 6203 | 98.6 | 94.8 | 22 | 0.5, 0.9 | 2, 0 |
| field | 20 | 300ms | 6203 | 99.4 | 94.4 | 43 | 2.0, 8.0 | 0, 0 |
| field | 20 | 30m | 6203 | 98.5 | 93.2 | 58 | 0.5, 2.1 | 0, 0 |
| field | 0.25 | none | 6203 | 97.5 | 91.8 | 7 |  | 0, 0 |
| field | 0.25 | all-5deg | 6203 | 93.7 | 85.1 | 43 | 2.1, 2.9 | 0, 0 |
| field | 0.25 | 3m | 6203 | 92.0 | 85.8 | 29 | 2.5, inf | 1, 0 |
| field | 0.25 | 300ms | 6203 | 97.0 | 89.6 | 14 | 3.9, 12.5 | 0, 0 |

CPU time is unchanged within the noise: 0.33 to 0.41 ms before and 0.33 to 0.40 ms after, in four
runs each of the field world.

Fault-free runs of 240 s (standard at 20 Mbit/s, field at 20 and 0.25 Mbit/s) reported and excluded
no pole, and the root mean square of the estimated offsets changed by at most 0.01 m after the first minute.

`site adopt-corrections` was run against `polefuse up` with four poles 3 m and 8° off. The adopted
survey was within 0.4 m and 0.4°, and further calls, at once and after 10 s, adopted nothing.

## Open

- Moved poles and ambiguous surveys are continued in [pole-motion.md](pole-motion.md).
- A latency causes false alarms during the second or so in which the first fast vehicle reveals it.
- With only pedestrians, latencies of 0.2 to 0.35 s on PETS were not found. This was not measured
  again after pedestrians began to count.
- On PETS without declared priors, AP at 0.5 m was 74.1 against the plain tracker's 76.8. Its truth
  follows one camera, which comparing cameras cannot discover.

# Calibrating poles by comparing their tokens

## Problem

The vote in [degraded-poles.md](degraded-poles.md) covered rotations of up to 12° and needed heading
measurements. One pole in four surveyed wrongly by 15°, 90° or 3 m, or lagging by 300 ms, caused over
2,200 false alarms per intersection-hour and no report. With every heading 5° off, mAP was 32.

## Choice

Comparing tokens with fused objects was rejected on paper: when all poles are wrong, each has its own
duplicate objects and agrees with them. Tokens are compared with other poles' tokens instead, and
one estimate covers all poles of an intersection. `docs/calibration.md` describes the result.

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

## Result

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

## Open

- Offsets and latencies are not always found in 18 s, and everything is slower at 0.25 Mbit/s. The
  planner could give a suspect pole more bytes, which was not tried.
- With poles 30 m off, which cannot be corrected, one healthy pole was excluded. The cause is unknown.
- On PETS without declared priors, AP at 0.5 m was 74.1 against the plain tracker's 76.8. Its truth
  follows one camera, which comparing cameras cannot discover.

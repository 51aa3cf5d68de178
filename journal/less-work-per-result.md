# Fewer uploads and tokens save almost no CPU time

## Problem

At 20 Mbit/s, every pole uploads in every frame, and its grant ignores what the other poles cover. Frame grants at
1 Mbit/s score about as well. We therefore expected a price on each datagram and token to remove much of the servers' work,
within 0.2 points of accuracy and without more false or missed objects. It does not: every variant that saved work
gave worse results, and half of the uploads saved at most 2% of the servers' CPU time. The grants are unchanged.

## What each variant costs

These figures are from the replay loop, with 25 intersections for 40 s. False and missed objects are percentages of the true
ones, at a score of 0.5 and within 1 m. Datagrams are those sent per frame, and tokens those fused. Fusion is in ms per frame on a busy
host. The standard error of a difference in accuracy is 0.1 to 0.2. `python -m experiments.planner --studies work`
plays four of the variants on other seeds.

| `compact`, field world, 8 tuning seeds | Accuracy | False | Missed | Datagrams | Tokens | Fusion |
|---|---|---|---|---|---|---|
| Standing grants (kept) | 96.65 | 1.21 | 0.85 | 99 | 1,724 | 5.1 |
| Baseline `object_list` | 96.61 | 1.61 | 0.87 | 197 | 3,097 | 6.0 |
| Three poles of four take turns | 96.36 | 1.45 | 0.97 | 74 | 1,400 | 4.8 |
| Two of four | 95.90 | 1.89 | 1.14 | 50 | 1,080 | 4.4 |
| Two of four, at a quarter of the token price | 95.87 | 1.95 | 1.14 | 50 | 1,316 | 4.6 |
| Two of four, and all for 1 s after a hazard forecast | 96.35 | 1.48 | 0.98 | 70 | 1,380 | 4.7 |
| All poles, at twice the token price | 96.51 | 1.22 | 0.97 | 99 | 1,328 | 5.0 |
| Priority windows, at 1.7 Mbit/s | 96.12 | 1.35 | 0.96 | 99 | 1,369 | 4.8 |
| Frame grants, at 1 Mbit/s | 96.51 | 1.29 | 1.00 | 98 | 1,443 | 5.1 |
| Frame grants, at 0.6 Mbit/s | 96.04 | 1.72 | 1.32 | 67 | 787 | 4.4 |

**Frame grants at 1 Mbit/s are no less work.** They send as many uploads and 84% of the tokens, and they need a grant
for each pole in each frame. They save bytes, which the servers hardly pay for.

Two thirds of the 1,960 slots follow clutter, which a quarter of the tokens feed. So we also withheld those tokens, on four of the seeds.

| `compact`, field world | Accuracy | False | Missed | Tokens | Slots | Fusion |
|---|---|---|---|---|---|---|
| Standing grants | 96.73 | 1.16 | 0.90 | 1,724 | 1,959 | 5.0 |
| No token below a confidence of 0.15 | 96.75 | 1.16 | 0.88 | 1,713 | 1,946 | 4.9 |
| Below 0.3 | 96.60 | 3.69 | 0.93 | 1,623 | 1,780 | 5.2 |
| Below 0.5 | 95.92 | 11.24 | 1.20 | 1,311 | 1,221 | 4.5 |
| No periodic refresh | 96.80 | 1.59 | 0.91 | 1,630 | 1,911 | 4.9 |
| No refresh below a confidence of 0.5 | 96.77 | 1.66 | 0.91 | 1,639 | 1,910 | 4.9 |
| Range limited to about 65 m | 96.34 | 1.33 | 1.39 | 1,515 | 1,934 | 4.3 |

A confidence limit triples the false objects while accuracy barely moves. Our explanation is that fusion then sees only
the lucky images of a piece of clutter. Tune no token rule on accuracy alone. The distant tokens are no waste
either: without them, mAP at 0.5 m falls from 79.6 to 72.2.

| Standard world, 4 new seeds from 5,550,000 | Accuracy | False | Missed | Datagrams |
|---|---|---|---|---|
| `compact`: standing grants | 98.57 | 0.38 | 0.24 | 99 |
| Baseline `object_list` | 98.54 | 0.57 | 0.23 | 197 |
| Three poles of four | 98.24 | 0.47 | 0.26 | 74 |
| Two of four | 97.74 | 0.73 | 0.36 | 50 |
| `dense`: priority windows | 98.01 | 0.52 | 0.58 | 102 |
| Baseline `filling` | 97.63 | 0.79 | 0.62 | 243 |
| Economy plans, with two poles of four | 96.99 | 1.16 | 0.93 | 67 |

We also tried to let a resting pole upload when its tokens' values exceed a datagram's price. The prototype added datagrams
but no fused token, so it was faulty, and that idea remains unmeasured. The bound below applies to it too.

## The bound

Standing grants with two poles of four played beside the unchanged source, on the real clock, with 50 intersections.
`benchmarks/server_cpu.py` gave the unchanged source 0.998, 1.022 and 1.000 times their CPU time. A pair of runs of
`benchmarks/server_stages.py` shows why.

| ms per sector-frame | All poles | Two of four |
|---|---|---|
| Receive, authenticate, parse and decode | 1.62 | 1.22 |
| Fuse | 4.27 | 3.73 |
| Hellos; plan and propose | 1.01 | 1.34 |
| Calibration's searches | 2.13 | 2.64 |
| Everything else | 13.64 | 13.70 |
| Total | 22.67 | 22.63 |

An upload with its tokens costs about 20 µs. Fusion works mainly per slot, and the slots stay when uploads go. These runs
lasted under 30 s, in which calibration still searches. Without that row, the gain would be 3%, and at most 5% if plans and hellos
cost no more. So a price on server time belongs in the plans of an overloaded worker at most, and even there it gains little.

## Packets

`benchmarks/packets.py`, per sector-frame and without subscribers. The sum counts a packet between replicas twice.

| | `compact` | Two poles of four | `dense` |
|---|---|---|---|
| Uploads that arrive | 90 | 45 | 92 |
| Grants | 22 | 22 | 24 |
| Hellos and replies | 4 | 6 | 4 |
| Proposals, votes and heartbeats | 25 | 23 | 24 |
| Relayed uploads | 5 | 3 | 28 |
| Snapshots of calibration and coverage | 5 | 5 | 5 |
| Sum per result | 7.4 | 5.4 | 9.3 |

Subscribers add about 4 with a stream per intersection. Six packets per result therefore need both shared streams and half
of the uploads, at the loss above. Where packets and not CPU time are the limit, economy plans offer that trade. Windows of ten frames would save
about 0.4 per result. They break the relation between epochs and plans in `replication/limits.py`, and would delay every change of a standing grant, so we did not build them.

## What was kept

Timers around 40 functions of the pipeline found no item over 0.4 ms.

| Change | Its own gain |
|---|---|
| Coverage learning collects a frame's reports in a small hash table. Each report of clutter had probed four trails, which do not fit in the cache. | 259 to 301 µs became 154 to 206, in separate virtual runs |
| Recovery and the sensor monitor are kernels, summaries take one call instead of two, young evidence skips the decided outcomes, and centres are checked once per window | Not timed apart; these steps had taken 0.5 ms |
| Both together, `benchmarks/server_cpu.py` | Ratios of 0.974, 0.981 and 0.988 |
| Fusion, calibration and coverage are skipped once every pole is silent and no slot is left | With the above, 0.898 and 0.889 on a sector without uploads. Both runs of the first round were invalid. |

The first two left every delivered byte unchanged in four virtual runs with cut and blind poles.

A sector without uploads now takes 0.33 to 0.37 ms per result, against about 0.61 for a working one in other runs. That is far
from a quarter. The rest is the register, the transport, votes and publishing, which an abstain needs as a result does.

Our first rule for skipping counted 61 frames without an upload. Ownership rotates in a starved sector, so no replica reached that count in time.
The second used the frame numbers, and could start one frame before the last slots had expired. The planner then planned on those slots
throughout the outage, and an intersection returned a frame later. The rule now checks the slots.

## Does ignoring the overlap cost accuracy?

Row K63 asked that. We disabled the standing grants, so that the planner's priority windows judge each token against the other poles. The runs had 25 intersections of the field world for 25 s, on the new seeds 88001 to 88006.

| Mbit/s | Plan | Accuracy | Missed per 100 | False per 100 | Conflict recall | MB sent |
|---|---|---|---|---|---|---|
| 2.2 | Standing | 96.29 | 0.36 | 0.77 | 85.5% | 23.4 |
| 2.2 | Priority windows | 96.26 | 0.32 | 0.98 | 82.8% | 18.1 |
| 20 | Standing | 96.54 | 0.32 | 0.68 | 85.5% | 23.5 |
| 20 | Priority windows | 96.44 | 0.35 | 0.89 | 84.7% | 17.9 |

It costs no accuracy, and no run violated the budget or any other promise. Standing grants send 30% more bytes, about 1.25 Mbit/s in all, and publish a fifth fewer false objects, so they stay.
Microphone tokens still change no prediction: they have no position. That is a limit, and their bytes were not measured separately.

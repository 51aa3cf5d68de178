# Poles whose views are older than they report

## Problem

After [pole-calibration.md](pole-calibration.md), a quarter of the poles lagging by 300 ms still
caused up to 122 false alarms per intersection-hour. With latencies of 100 to 150 ms on all poles,
the 95% ellipse held the truth 77% (standard) and 86% (field) of the time. Slow pedestrians never
revealed a latency, and among pedestrians an excluded pole never came back.

A list of every false alarm with the poles that supported its two objects showed that about two in
three were a braking vehicle and its own delayed copy. We had expected copies from one pole. Nearly
all came from two or three late poles, which confirmed each other.

## What was tried

Each row was measured on top of the previous ones, on seed 7001 or 7002. "Wrong" counts the
pole-frames in which a fused pole's latency was more than 0.1 s off.

| Change | Effect |
|---|---|
| An in-line pair that no pole sees in one view gets 0.3 of its score. | False alarms in 12 runs fell from 76 to 24, with the same recall. |
| The published covariance adds (0.055 s)² v vᵀ. | Coverage rose from 77% to 93% and from 86% to 95%. Without latency it rose from 98.2% to 98.4%. |
| Subsets of poles are tested instead of single poles, up to 2 s instead of 0.6 s, with slow objects and borrowed velocities. These were not measured separately. | Wrong in 20 runs fell from about 21,500 to 14,200. No healthy pole was excluded during a recovery any more. The pedestrian scenes are corrected. |
| A lag that other intersections adopted costs less, and small lags cost more. A shared view needs two token indices. | Wrong fell by 17% from 300 ms up, and rose by 12% at 150 ms. False alarms did not fall (158 to 168). |
| Large shifts count up to 2.5 times, and long vehicles get a wider variance. A change to the pose estimate arrived at the same time. | Wrong at 1,500 ms fell from 1,660 to 1,080. The healthy pole that had been reported as stale no longer was. |

## Result

The runs replay 25 intersections for 24 s, and a quarter of the poles are late from 2 s to 16 s. Each
cell adds six runs (seeds 8301 and 8302 at 20, 1 and 0.25 Mbit/s), which make one intersection-hour.
"Transient" alarms began while an estimate of their intersection was wrong, and include those that
would have occurred anyway. "Before" also lacks other changes to fusion from the same half hour.

| World | Delay in ms | False alarms before | After | Transient before | After | Conflicts alarmed | Median seconds until reported |
|---|---|---|---|---|---|---|---|
| standard | 0 | | 12 | | | 141 of 150 | |
| standard | 150 | | 12 | | 2 | 144 | 2.0 to 5.8 |
| standard | 300 | 46 | 16 | 35 | 3 | 140 | 0.7 to 1.6 |
| standard | 600 | | 23 | | 10 | 140 | 0.7 to 1.3 |
| standard | 1,500 | 83 | 20 | 62 | 8 | 138 | 0.6 to 1.3 |
| field | 0 | | 44 | | | 188 of 237 | |
| field | 150 | | 49 | | 10 | 185 | 3.0 to 13.3 |
| field | 300 | 61 | 54 | 12 | 5 | 183 | 0.9 to 3.0 |
| field | 600 | | 59 | | 12 | 172 | 0.6 to 1.8 |
| field | 1,500 | 196 | 71 | 131 | 24 | 174 | 0.6 to 1.8 |

The ellipse held the truth 94.5% to 98.7% of the time in these runs, and 92.2% to 94.9% with
latencies of 100 to 150 ms. Calibration took 0.70 ms per frame before and 0.69 ms after, in eight
simultaneous pairs of runs on a busy machine.

## Open

- Until a long delay is found, a delayed copy can still raise an alarm with a different road user.
- When all poles of an intersection become late together, nothing is reported. The neighbouring
  intersections, or the jump in each pole's own view, could show it. Neither was tried.
- At 1 Mbit/s, 11 of 200 poles that were excluded as late were then found inconsistent, and were
  still excluded 8 s after their repair. At 20 Mbit/s none was.

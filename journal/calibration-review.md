# Counting road users, and not matches, before a correction

## Problem

Nine known issues of calibration had one pattern, which traces of their tests showed. Evidence was summed over frames and pairs of poles, so one or two
coincidences could reach any threshold. No rival explanation was compared on past traffic, and an adopted correction was never tested again.

## Choice

- `review.py` counts distinct road users, from the newest sample backwards, because a fault may begin at any time. A latency that excludes a pole or delays most poles needs three.
- A pole's unmatched sightings vote for one latency of up to 10 s, or one turn. A latency is also compared with its equivalent shift.
- Decoys, which are sightings moved 4 m along their paths, measure how many matches chance gives.
- A first correction is replayed for 512 more samples, and withdrawn if they refute it.

## What was tried

| Attempt | Result |
|---|---|
| Three road users, before most poles are delayed | Not enough: three cars in turn had the same headway. A latency of the remaining pole is now tried as a rival. |
| Counting road users by slot | Too few, because slot indices are reused. They are followed by position instead. |
| Deferring an unconfirmed candidate | Its lead grew to 90, and blocked the return to the survey of a repaired pole. The lead is now capped. |
| Withdrawal alone | New latencies and shifts fitted the next cars, and postponed it. A second fault now needs five road users. |
| Retesting from the next sample | A right correction was withdrawn after 2 s, under 50% occlusion. The retest now waits for 8 samples, and aligns the pair first. |
| Weighting an agreement by speed; then decoys | Each still left a false agreement on pedestrians, and a pole moved by 17 or 39 m. A correction that rests on pedestrians alone now needs three road users, and 70% of matches. |

## Result

Each row has 8 sites of 60 s, with seeds that played no part in the choices before it. The delay of the retest, the rule on pedestrians alone, and the final rules on a pole's own view came later.

| Sites | Measure | Before | After |
|---|---|---|---|
| One pole 2.6 to 6 s late | Seconds with a healthy pole excluded | 41 | 0 |
| A latency of 0.3 to 4 s begins | The same | 25 | 0 |
| An occluded pole on a parallel street | The same | 228 | 0 |
| Parallel streets, one wrong survey | The same | 79 | 0 |
| Pavements 2 m apart | The same | 124 | 0 |
| A heading 180° off | Sites reported | 0 | 8 |
| Healthy, with random sensors | Sites reported | 0 | 0 |
| Knocked at a crossing, on a street, or at a takeover | Sites reported, of 24 | 24 | 24 |
| A wrong survey, and a knock at 25 s | Mean errors per 100 road users | 3.6 | 7.9 |

The snapshot for a takeover now holds each pole's known view, which adds 194 bytes per pole with the retest count. No run showed a fault without it.

These sites hid a regression that `benchmarks/pole_calibration.py` showed: the first rules against [a replaced crowd](bug-replaced-crowd-moves-pole.md) and
[small grants](bug-small-grants-shift-healthy-pole.md) refused real knocks. Both were narrowed together. The table has the field world's mean accuracy for 4 seeds of 12 s at 20 Mbit/s.

| Poles moved by 3 m | Before | First rules | Final rules |
|---|---|---|---|
| A quarter | 94.6 | 93.8 | 94.5 |
| Half | 91.3 | 86.7 | 90.1 |

With the first rules and one seed, the accuracy without a fault stayed at 97.5, and a move of 30 m cost 1.4 points more than before. CPU time, the standard world and PETS were not measured.

# What a token is worth

## Problem

The target is to come within 2 points of the ceiling on half the bytes of the best baseline. With
`compact` a token takes 3 to 5 bytes and a datagram 49, so a pole's whole view is about 140 bytes.
A baseline that lets poles take turns is therefore close to the ceiling on mAP at 0.25 Mbit/s (98.4
against 99.7). What it loses is hazard AP (82 against 94). The planner's main decision is which
poles send at all, and its gain has to come from the two or three intersections with a hazard.

Figures here come from the replay loop (`benchmarks/accuracy/replay.py`) on tuning seeds, 40 s of 25
intersections each. Two configurations on the same 24 seeds differ by about 0.1 from noise alone;
on one seed by 0.5 or more. Fusion was refitted several times meanwhile, so compare within a row.

## Changes, in order

| Change | Site, seeds | Before | After |
|---|---|---|---|
| First version against provisional `filling` | 0.25, 6 | 93.44 | 94.47 |
| The same | 0.5, 6 | 96.50 | 96.48 |
| Hazard weight 15 to 100, on geometric proximity | 0.25, 6 | 94.47 | 93.08 |
| Then true future hazards instead of proximity (a diagnostic) | 0.25, 6 | 93.08 | 95.85 |
| Weight of quantization noise 1.5 to 0.3 | 0.25, 12 | 94.91 | 95.43 |
| Allow 3-byte tokens | 0.25, 12 | 94.91 | 95.14 |
| Existence and class weights 1 to 0.3 (rejected) | 0.25, 12 | 94.91 | 94.47 |
| Evolution strategy, 10 generations (mean of its samples) | 0.2 and 0.3, 24 | 94.35 | 94.98 |
| Learned hazard forecast, weight 5 to 15 | 0.25, 16 | 96.16 | 96.39 |
| Evolution strategy, 12 more generations | 0.18 and 0.22, 24 | 94.95 | 94.92 |
| Slots below existence 0.2 left out of plans, instead of 0.02 | 0.22, 24 | 95.84 | 96.03 |
| Full weight to 46 m from the centre instead of 42 | 0.22, 24 | 95.83 | 96.10 |
| Radar range 70 to 105 m | 20, 24 | 97.52 | 97.87 |
| The same | 0.5, 24 | 97.08 | 97.33 |
| The same | 0.22, 24 | 95.90 | 95.83 |
| Class doubt credited to camera tokens only (cyclist AP 97.2 to 97.5) | 0.22, 24 | 96.10 | 96.01 |
| Mean of four more evolution runs of 12 generations | 0.22, 24 | 96.01 | 95.97 |
| The same | 0.125, 24 | 92.24 | 92.47 |
| New objects valued more when tokens are scarce | `dense` 0.25, 8 | 26.53 | 37.20 |
| The same | `dense` 1, 8 | 82.65 | 85.99 |

Steps under 0.3 may be noise: a 2% larger budget alone moved one figure by 0.2. The last change
fixed the only clear defeat. With one token per intersection every other frame, the planner kept
refining the few slots that it had, and `rotating` (36.05) found more objects.

## Wrong guesses

- **Geometric closeness would identify hazards.** Proximity above 0.95 flagged 19 slots a frame, of
  which 2.7 were in a hazard 3 to 7 frames later. More weight on it lowered both mAP and hazard AP.
  The diagnostic with true hazards gained 2.8, so fusion's pair network got a second output, a
  forecast. With it, true hazards add only 0.45 more (95.84 to 96.29 at 0.22 Mbit/s).
- **Quantization noise would matter more than its variance**, because it is uncorrelated between
  frames and sensor noise is not. The weight started at 3 and tuned to about 0.5.
- **A bitmap of live tokens would be cheap evidence.** Over all tracked tokens it cost more than it
  gave: 95.35 against 95.56 without, and `filling` 93.25 against 93.43. It now covers only uncertain
  slots, which was `filling`'s best (93.50) and is within noise for `marginal`.
- **A neighbour's radar at 70 to 100 m would be too imprecise to use.** It adds a point of hazard AP,
  probably because it looks along the street and so measures speed.
- **An evolution strategy would keep finding gains.** Its first round gained 0.6 and the later ones
  nothing. Most of the 50 parameters are flat, and independent runs disagree on them by a factor of
  2 or 3, so the shipped values are geometric means of several runs.

## Baselines

Coordinate descent tuned each baseline at each budget on 8 seeds, with 5 to 39 trials per point.
They may use the token head's confidence, drop distant and microphone tokens, skip frames, prefer
tokens not sent lately, and fill their grant with same-frame knowledge. These filters remove much of
`sector_top_k`'s herding: untuned, with float16 at 20 Mbit/s, it had a pedestrian AP of 0.01.
`marginal` got more tuning time, but has one set of parameters for all budgets.

## Each part alone

`journal/accuracy.md` has the ablations of the final planner. Only three parts gain clearly with
`compact` at 0.25 Mbit/s: free wildcards (3.6), hazard weighting (1.4) and coverage (0.5). Rate
choice, late-token feedback, class weights, pending grants and the discount for a pole's repeated
errors are each within noise. The last was expected to be large; poles probably take turns anyway,
for discovery.

## A ratio that was too good

The first full sweep gave 2.24 times fewer bytes than the best baseline, where tuning seeds had
suggested 1.9. The last close had just moved from 140 to 120 ms, and the baselines still had settings
tuned for the old schedule. Retuning the eight points next to their crossings raised `filling` at 0.5
Mbit/s from 95.2 to 96.0, and the ratio fell to 1.93. The other points were not retuned.

What remains is mostly fixed cost. At 0.22 Mbit/s, 33 datagrams take about 1,500 of 2,750 bytes in
headers and hellos take 130, which leaves about a third for tokens.

## A second attempt at the two misses

After fusion was refitted, on 32 tuning seeds.

**The ratio.** Halving or doubling eight parameters one at a time moved `compact` at 0.25 Mbit/s by
between -0.14 and +0.02. The same search found better settings for the baselines: a range of 110 m
gave `filling` 0.16 to 0.19, and a minimum confidence of 30% gave `sector_top_k` 0.10 with 5% fewer
bytes. They are shipped, and the ratio on the report seeds is 1.89.

**`dense` at 0.25 Mbit/s**, where `rotating` scores 35.7:

| Change | Accuracy | Kept |
|---|---|---|
| None | 32.4 | |
| Allow 80-byte tokens | 31.6 | No |
| Allow 96-byte tokens | 34.3 | At the smallest budgets only; it costs 0.5 at 1 Mbit/s |
| And a fifth of the value for all radar-only tokens | 37.5 | No: a pole does not know the budget |
| Or 0.4 of the value for unmatched radar-only tokens | 35.0 | No: it costs 1.7 at 1 Mbit/s |
| Or 4.7 times the weight on class doubt | 35.6 | No |

With 15 tokens a frame, most objects get one token, and a radar's carries little class evidence. No policy is
usable there, so we did not add a field to the hint for it.

## A third attempt

On 12 tuning seeds unless stated.

**No bitmap for `marginal`.** The ablation had shown a small gain at each of three budgets, which we had
dismissed as noise. It repeated at five more sites, always through hazard AP. The baselines do not gain,
so they keep the bitmap. On the report seeds the gain did not show: the ratio went from 1.89 to 1.90 with
`compact`, and from 2.65 to 2.57 with `dense`.

| Policy | Site | With | Without |
|---|---|---|---|
| `marginal` | `compact` 0.18, 0.22, 0.25 | 95.83, 96.98, 97.20 | 95.87, 97.21, 97.48 |
| `marginal` | `dense` 2.5, 20 | 96.69, 98.21 | 96.85, 98.33 |
| `filling` | `compact` 0.35, 0.5, `dense` 7 | 96.40, 97.53, 96.73 | 96.45, 97.39, 96.59 |
| `sector_top_k`, `rotating` | `compact` 0.5 | 97.54, 96.77 | 97.52, 96.74 |

At 0.22 Mbit/s, a higher price for an upload lost 0.09 to 0.13, and a fixed rate of 3 or 4 bytes 0.15 and 0.10.

**`dense` at 0.25 Mbit/s.** The hint now has the field that lowers radar-only tokens at the smallest
budgets: 35.1 to 37.3 on six seeds, where `rotating` has 36.2. At 0.5 Mbit/s it changed 62.8 to 62.7.

**Returning poles** took up to 3.5 s at 1 Mbit/s. We had blamed the scarcity of probes, but their order
advanced by one pole a frame, so the same few poles got them for seconds. With probes in turn, and up to 3%
of the budget instead of 1.2%, the slowest of 200 took 1.4 s. The two changes were not measured apart.
We overlooked the cost until the full sweep: silent poles then keep 11.6% of their share instead of 3.0%.
That misses the target of reallocating 90%. With `MAX_PERIODIC_PROBE_BUDGET_FRACTION = 0.02`, the five report
seeds met both targets: 7.8% kept, reallocated after 0.8 s, and the slowest return in 1.8 s. That value is not
shipped, because there was no time to repeat the sweep with it.

# Token values from measured effects

**Problem.** `marginal` needed 79 to 104% of the best baseline's uplink with `compact`, and the aim was
half. Its token value had about forty hand-made weights, on which evolution strategies had stopped gaining.
At 20 Mbit/s, poles sent 2,900 tokens a frame, of which 41% were false candidates.

Figures are from a replay loop on the field world, with 8 tuning seeds of 25 intersections and 40 s unless
stated. Differences under 0.3 are noise. Fusion was refitted meanwhile, so compare within a table.

## Where the headroom is

At 0.25 Mbit/s the old planner scored 92.18, and had to reach 94.13, the best baseline's at 0.5.

| Oracle, each alone | Accuracy |
|---|---|
| No loss and no delay spikes | 93.64 |
| Poles know which tokens are real and will be scored | 93.21 |
| The planner knows the true hazards of the next 1.5 s; 0.7 s | 92.98; 92.64 |
| Five-byte tokens for the price of three | 92.82 |
| No abstains | 92.66 |

None closes the gap. One pole per intersection and frame, with all of its tokens, gives mAP 98.7 but hazard
AP 79.5. Adding the other poles' tokens of forecast hazards gives 85.2, and takes 21 poles a frame. So
hazards need datagrams, not tokens, and 0.25 Mbit/s holds only about 50 empty datagrams.

## Measuring a token

Fusion is deterministic, so it can be run with and without a token. `tools/fit_planner` does that, and
fits the two networks to the differences.

| Attempt | Accuracy at 0.25 Mbit/s | Fault |
|---|---|---|
| Whole runs with scattered changes, scored by the derivative of AP | 84.4 to 87.5 | Worthless tokens had effects with a deviation of 10, against a useful signal of 0.03 |
| Two branches from one state | 83.1 to 87.3 | We had blamed drift, but the noise was hazard AP's: one hazard counts like 220 cars |
| A smooth reward for the error of an uncertain hazard's members | 91.3 to 92.3 | Predictions were too spread out |
| Smooth object rewards too, fitted on the newest round only | 90.1 to 91.5 | Whatever a policy neglects looks valuable, and the next policy oversends it |
| Fitted on all rounds | 92.1 to 92.6 | |
| Samples weighted by their price, three rounds | 92.5 | |
| A fourth round, on 12 seeds | 92.58 against 92.72 | No further gain |

The slot network comes from 36 sectors in three rounds, the first of which still had the earlier object
reward. The token network was then trained further, with 33 more sectors. The tool as committed has not been run from start to end.

| Budget | Old planner | Networks, datagram allocation and later close | Best baseline at twice the budget |
|---|---|---|---|
| 0.25 | 92.18 | 92.42 | 94.28 |
| 0.5 | 95.24 | 95.88 | 95.89 |
| 1 | 95.49 | 96.55 | 96.46 |

At 1 Mbit/s, frame grants in place of windows account for 0.59 by themselves, and cost more downlink. The
other changes were not measured apart. A regression over 144 runs with random settings found no remaining
parameter worth more than 0.11 points for a factor of 1.7.

## Ample budgets

| `compact` at 20 Mbit/s, 24 seeds | Tokens fused per frame | Accuracy |
|---|---|---|
| Every token with a position | 2,925 | 96.30 |
| Tokens worth 0.0035 | 2,063 | 96.35 |
| 0.0053 | 1,779 | 96.29 |
| 0.0077 | 1,397 | 96.20 |

The threshold is 0.0067. Every token is also sent when new and twice a second, so that no fitted value can
hide an object; the total is 1,730 tokens. On twelve new seeds in virtual time, that scored 95.66 against
95.73 with every token. On five of them both were about a point below the ceiling, which we have not explained.

On 8 seeds, three poles of four per frame lost 0.27 points. Priority windows needed only 977 tokens, but
lost 0.28 and add planning. Neither is used.

With `dense`, planning windows every fifth frame cut the planner's warm time from 1.3 to 0.27 ms a frame,
and lost 0.2 points. The 96-byte rate lost 0.3 against 112. Frame grants were 0.15 better than windows, at
four times the grant datagrams. On the virtual clock, with 200 intersections and 20 s:

| `dense`, 20 Mbit/s | Accuracy before, after | Uplink, Mbit/s | Median latency, ms |
|---|---|---|---|
| Standard world | 98.16, 97.81 | 9.2, 6.9 | 87, 76 |
| Field world | 95.12, 95.35 | 9.4, 6.9 | 88, 76 |

The replay loop at first gave poles each window's priorities at once, although real ones are up to 0.5 s
older. Fitting with that delay raised `dense` from 95.21 to 95.55 on 12 seeds, at equal bytes.

## Closing

A frame now waits for its last batch on a full link, and while over 7% of the datagrams would be late. On the
straggler radio that scores 96.27 against 96.30 for always waiting, and raises the median latency from 50 to
132 ms.

## Faults found on the way

- Below the floor, intersections were served in index order. At 0.04 Mbit/s, seven of 25 never got a grant.
  Serving the oldest grant first bounds the gap at 1 s. It lowered accuracy there from 10.9 to 6.7.
- A planner without any measured arrival assumed a delay of zero, closed before the relays, and could
  exclude a healthy receiver.
- With fewer tokens, calibration more often took one of four displaced poles for correct, and stopped
  calling the intersection ambiguous: in 7 of 8 seeds after 20 s, against 4 before. A wider margin for a
  single anchor brought that to 3. Its evidence is biased towards the neighbour's axis, for a reason
  that we did not find.

## What the cheaper frame path costs

The baselines led by 0.7 to 0.9 points at 20 Mbit/s, so we undid each saving in turn. Each row pools field
seeds 9401 to 9406, with 50 intersections for 30 s.

| Variant | Accuracy | Median latency, ms |
|---|--:|--:|
| As shipped | 95.84 | 48 |
| No frame closes before 72 ms | 95.89 | 89 |
| Every token in every frame | 95.83 | 51 |
| Every upload is repeated | 95.96 | 83 |

None of them explains the lead, which was all in hazard AP and came from a sample of under half this size.

# The planner's CPU and plan size

## Problem

The first planner took 5 ms per sector-frame at 20 Mbit/s, against an allowance of 1.5. Its plans
were 80 KB, which three replicas had to fsync and encrypt, and it made poles send 9.2 Mbit/s.

| Change | Effect, under the profiler |
|---|---|
| No upgrade beyond a rate that adds under 0.004 m2; minimum price times 10; fewer repeats | 9.2 to 3.0 Mbit/s sent |
| Evaluate and grant in one call; threshold factor 0.25 far above the last price | Greedy 2.25 to 1.08 ms |
| Improbable slots and distant poles are not candidates | 6,200 to 2,900 candidates; greedy 0.55 ms, candidates 0.64 to 0.26 |
| Pole: token head called inside the ranking kernel | 8.1 to 5.9 ms per 100 poles |
| Pole: one kernel call, range filter before the head, vectorized distances | 5.9 to 3.8 ms |
| Full grants when the budget covers every token | No greedy; 15-byte hints, identical rows |

## Full grants or a higher price

With `compact` the budget stops binding near 2 Mbit/s. Two designs were compared on 16 tuning seeds,
both with a 70 m range:

| Design | Accuracy | Sent, Mbit/s | Datagrams | Tokens | Predictions in a plan |
|---|---|---|---|---|---|
| Greedy, limited to 1 Mbit/s | 97.50 | 0.98 | 99 | 1,300 | about 20 KB |
| Full grants at 5 bytes | 97.59 | 1.46 | 99 | 2,140 | none |

The greedy saves no datagram. It saves 840 tokens, which is under 1 ms of fusion, and costs more
than that in planning and replication. Full grants won. A site that pays per byte can set 1 or 2
Mbit/s and gets the greedy.

Within full grants, on 24 seeds: 8 bytes instead of 5 gave +0.01, no confidence filter 0.00, and
repeats at intersections with a forecast hazard +0.03 (16 seeds) for 12% more datagrams.

## First result

Planning, observing and the close rule together took 1.5 ms per sector-frame with full grants, 3.0
with `dense` at 20 Mbit/s and 3.3 with `compact` at 0.5 (replay loop, 32-core AMD EPYC VM). The greedy
therefore missed the allowance by a factor of 2.

## Cold caches

In real workers, observing and planning still took 1.4 ms with full grants, where there is nothing to
decide, and 4.1 ms with `dense`. The loss, delay and capacity estimates made dozens of NumPy calls on
arrays of 100 elements, and token histories were kept that full grants never read.

`benchmarks/server_stages.py`, 100 intersections, ms per sector-frame. The host's speed drifts by 30%
between runs.

| Change | Stage | Before | After |
|---|---|---|---|
| Radio estimates in one kernel call; one constant plan and no token history with full grants | Observe and plan, `compact` | 1.4 | 0.09 |
| The same estimates, inlined helper kernels, and the smaller uploads and hints below | Observe and plan, `dense` | 4.1 | 2.4 |
| Branch-free range filter, and tables for the two exponentials | Candidates | 0.52 | 0.37 |
| Cached rules, repeats in a kernel | Python around the greedy | 0.37 | 0.27 |
| Keep the policy's tables when a standby takes over (warm loop) | New planner | 3.1 | 0.2 |

A constant plan cannot name the tokens that a summary should report on. Reporting on all of them
scored 98.32 and on none 98.30, so full grants report on all, for 2% more bytes. They also stay with
a silent pole, which is then served from the first frame after its return.

## Fewer tokens, datagrams and hint bytes

Small servers pay per packet, and `dense` sent 150 uploads and about 31 KB of hints a frame. Replay
loop, 32 tuning seeds, 20 Mbit/s, each change alone; differences of 0.1 are noise. The start already
has 5-byte predictions instead of 8 and refitted fusion weights, which were not measured apart. Before
both it scored 97.54.

| `dense` | Accuracy | Mbit/s | Datagrams | Hint KB | Kept |
|---|---|---|---|---|---|
| Start | 98.04 | 9.7 | 148 | 20.1 | |
| A second datagram costs five tokens | 98.07 | 8.3 | 106 | 20.1 | Yes |
| Twice the minimum price | 97.98 | 7.0 | 119 | 20.0 | Yes |
| Four times | 97.76 | 5.0 | 106 | 20.0 | No |
| No novelty beyond 60 m, so hints omit cheap distant slots | 98.07 | 9.5 | 146 | 16.0 | Yes |
| The same at 45 m | 97.85 | 9.4 | 145 | 14.9 | No: it lost 1.5 at 3.5 Mbit/s |
| Hints omit slots detected with probability under 0.25 | 98.17 | 10.6 | 159 | 17.1 | Yes |
| Radar range 80 m instead of 105 | 97.81 | 9.6 | 147 | 15.2 | No |
| One rate of 112 bytes | 97.93 | 9.0 | 133 | 20.1 | No |
| All that were kept | 97.99 | 6.8 | 103 | 13.8 | |

We expected omitted slots to cost accuracy. The pole takes a token of one for a new object and sends
it, and a detection that the server thought unlikely seems to be worth sending.

With `compact` nothing was free, so its 2,490 tokens stay. From 98.32, a minimum confidence of 0.35
saved 12% of them for 0.06 points, and 0.55 saved 20% for 0.12. A range of 90 m saved 6% for 0.03, and
4-byte tokens 14% of the bytes for 0.09. By then a token cost fusion under 0.5 us.

## Window grants for `dense`

The greedy needs a grant datagram per pole and frame, where full grants need a quarter of that. Equal
shares that the pole fills by confidence and age could be repeated, so we measured them through the
`rotating` policy: 10 tuning seeds of 20 s on a 20 Mbit/s link, the best of three to five settings each.

| Design | Accuracy | Mbit/s | Upload datagrams | Median close, ms |
|---|---|---|---|---|
| Greedy (kept) | 98.47 | 6.8 | 103 | 75 |
| About 1,200 bytes a pole | 97.41 | 9.6 | 121 | 115 |
| The whole equal share | 98.38 | 17.0 | 197 | 115 |

The first loses a point. The second saves about 75 grants, adds 94 uploads and 2.5 times the relayed
bytes, and closes 40 ms later.

## Against the `baseline` tag

Seeds 101 to 105, 200 intersections, 20 s, virtual clock, 20 Mbit/s. Most of the gain is fusion's;
the changes above spend a little of it.

| | `baseline` | `f98008d` |
|---|---|---|
| `compact` | 97.56, 97.79, 97.49, 97.91, 96.97 | 98.44, 98.52, 98.46, 98.59, 98.39 |
| `dense` | 97.44, 97.54, 97.32, 97.34, 97.08 | 98.00, 98.29, 98.44, 98.17, 97.82 |

# More results in an overload

It continues [overload-control.md](overload-control.md), whose rules left real workers with long fusions without results.

**Problem.** With 82% of each core stolen, one run with 200 intersections had no result for 12 s, while its workers had a fifth of their time left.
The virtual workers did not show that. They had no steal time and no dearer first fusion, so `benchmarks/overload_schedules.py` now has two tables with the costs below: `many` has twelve shards, and `slowed` has three on slowed workers.

## Where the time goes

Three real workers with 200 intersections, in ms of CPU time per frame for all three. The timers' own cost is included.

| Stage | No steal | 84% stolen, 18% of the frames fused |
|---|--:|--:|
| Fusion, decoding, packing and calibration | 29.1 | 6.4 |
| Receiving, decrypting and relaying uploads | 3.4 | 1.3 |
| Hellos, grants and their datagrams | 3.2 | 4.5 |
| Planning and proposing | 2.5 | 2.9 |
| Register, peer messages, votes and applying decisions | 14.0 | 11.6 |
| Publishing and traces | 2.7 | 1.9 |
| Event loop, dispatch, HTTP and periodic work | 12.9 | 10.8 |

We had guessed that uploads for shed frames were the cause. They are 3% of the time, and poles without uploads send hellos instead, which cost as much. The rest is flat. With every frame shed, workers used 33 to 43% of their usual CPU time.
With a shed frame at 35%, at most 23% of the frames can get results at twice the capacity, against an aim of 40%. Real runs were far below even that, and half of their fusions were wasted.

## Causes and changes

Each gain is in virtual time, on two to four of the seeds 1 to 4 unless stated, and includes the rows above it. Such figures vary by several points.

| Cause | Change | Its own gain |
|---|---|---|
| A backlogged owner withholds its grants, then took the missing uploads for starvation, and gave its shard away for 5 s. | It judges no receiver in a backlog. | `slowed` 1.2: 26 to 31% results |
| Standbys took frames from owners that were silent in a fusion. The result was lost, and two dear first fusions followed. | A standby of an overloaded owner waits until 180 ms. It acts on silence only if fusions take under 40 ms. | `slowed` 1.5: 6 to 17% |
| The first backlog cut the plans to nothing, and they act a second later. The share then swung between 0 and 1. | Plans grant a tenth more than the share, and at least every second frame. The worker chooses among those frames. | Mean of all tables: 39 to 43%, and 45 to 50% after a kill |
| Two peers that had once voted before the owner were both asked from then on. Late frames caused requests for decisions that were only queued. | A saturated owner asks one peer, and a backlogged member does not request them. | `slowed` 2.0: 20 to 14% late |
| A long fusion yielded until it took twice as long. | It yields only while it can end within 75 ms. | `slowed` 1.5: 21 to 30% results with a limit of 50 ms, which made `large` late |
| The only voter was in a fusion itself. | A long fusion's result goes to both peers. | `slowed` 2.0: 12 to 8% late |
| Turns were taken only among equal phases, and too late. | A fusion gives way to a shard that has waited longer and would lose its frame. | Worst shard of `large` 1.5: 26 to 31% |
| While no frame was fused, the estimate of a fusion filled with copies of the last one, often a first fusion of three times the cost. Every frame was then refused. | All samples decay. | Real, demand 1.8 to 2: 11 to 28%, in one run each |
| More results meant more frames near the deadline. | Fusions end 10 to 15 ms earlier. | `measured` 1.5: 10 to 1 late frames of 1,800 |

## Results

`python -m benchmarks.overload_schedules --first-seed 880001 --repeats 3`, on seeds that no tuning used. Each cell is before, then after, in percent. The aim for results is 67, 53 and 40%.

| Costs | Results at 1.2 | At 1.5 | At 2.0 | Late after the first second, at 1.5 | At 2.0 | Results after a kill at 1.3 | Late in its 3 s |
|---|--:|--:|--:|--:|--:|--:|--:|
| `small` | 56, 66 | 19, 24 | 0, 0 | 4.4, 4.1 | 54, 60 | 21, 31 | 1.6, 3.6 |
| `measured` | 65, 70 | 34, 38 | 8, 16 | 0.4, 0.3 | 2.3, 4.6 | 26, 34 | 0.7, 1.4 |
| `large` | 52, 59 | 29, 32 | 18, 21 | 0, 0 | 0.3, 1.6 | 20, 30 | 0, 0.7 |
| `many` | 69, 71 | 41, 50 | 20, 26 | 0.1, 0 | 0.1, 0.2 | 26, 38 | 0.9, 1.0 |
| `slowed` | 27, 35 | 9, 28 | 0, 2 | 9.1, 4.9 | 21, 18 | 10, 19 | 3.8, 10.1 |

**The cost is more late frames at a fault,** 2.8% instead of 1.6% over all ten cases with a kill, and in three tables at twice the capacity. The likely causes are that more results are in flight, and that standbys wait longer.
The first second is as late as before. No frame was streamed as `outage`, and 93% or more had results 2 s after the overload.

On real processes, with 84% of three cores stolen for 13 s, the two versions alternated. The machine was busy, and the generator lagged by 26 to 76 ms. The last change to the standby's wait came later.

| Version | Demand | Results after the first second | Late |
|---|---|---|---|
| Before | 1.7, 1.7, 2.0 | 6, 3, 0% | 6, 12, 6% |
| After | 1.6, 1.8, 1.8 | 17, 49, 11% | 10, 5, 11% |

`history/known-26-overload-collapse` still has 2,500 late outcomes of 2,500. `history/known-27-fault-during-overload` had late outcomes in four of eight pauses, 25 to 75 each; an earlier run of the previous version had them in two.

## What failed

| Tried | Result |
|---|---|
| Uploads for nine frames in ten at any share | Fairer, but `measured` 2.0 fell from 20 to 13% results. |
| A long fusion may start until 110 ms | No more results, and 5.8% late instead of 4.1%. |
| Standbys wait until 200 or 220 ms | No more results. |
| A fusion may always start at its planned close | No gain that we could measure. |
| The next fusion waits longer for the votes on the previous frame | No change. |
| The rule for turns, applied when a frame is claimed | No gain, since that is before the rival has been refused. |

## What stays open

- **The floor.** Only deciding and publishing many shed frames at once would lower it: see [the earlier attempt](bug-known-26-overload-collapse.md).
- **A returning node.** In four virtual runs, shedding ended 5 to 9 s after the return, with one late frame in all. The node adds messages and a history copy at once, but owns no frame for 3 to 5 s.
  In one run the return itself started the shedding. We tried no change, since that warm-up protects real nodes.
- We could not reproduce a report of 4 s of shedding after a recovery. In all real runs of both versions, every frame of the third second had a result.

# Shedding by measured fusion time, and fusion in steps

It replaces the share of frames and the admission of [load-controller.md](load-controller.md).

**Problem.** Three real nodes lost 70% of their CPU time for 8 s. Nine seconds afterwards they still shed a quarter of the frames, on cores that were a third idle: the
learned target utilization had fallen, and rose by 0.02 a second. At 13,500 intersections, workers shed while a quarter idle, and saturation kept moving sectors.
Shards also make one fusion take 15 to 40 ms, during which the worker's other shards got no vote and no relay.

## Design

| Part | Rule |
|---|---|
| Admission | A frame is fused if its fusion, and on a busy worker its commit, would end by 235 ms. A fusion's time is the recent median, and at least its CPU time multiplied by the present slowdown. |
| Share | Shedding starts at the first refusal on a saturated worker. The share follows from the utilization, the queue's growth and the frames served in the last 400 ms. Nothing is learned for longer. |
| Choice of frames | Each sector and the worker have a credit, which spreads the fusions over sectors and over time. Plans only bound the choice. |
| Order | Short timers and abstains come first, then a fusion that has started, then the oldest frame. |
| Steps | A fusion of over 12 ms is a generator that yields about every 4 ms. Its own replica's inputs wait until it ends. |
| Ownership | Saturation moves no sector; [balancing](../src/polefuse/balancing/__init__.py) does. No sector moves while no member hears a hello. |

Whole frames are shed, not intersections. With every frame shed, real nodes with single sectors used 0.19 of a core, against 0.55 with the cheapest plans and 0.37 with every second frame shed.
That floor is commits, publication and status, which shedding inside a frame would keep in full.

## Results in virtual time

`SharedWorkers`, one run each. Its first cost table is unchanged, and charges much more for a datagram than today's code takes. The second describes shards, from estimates.

| Case | Before | After |
|---|---|---|
| Six sectors at 2.6, results in seconds 4 to 9 | over 25% | 27% |
| The same, late frames in the first three seconds | 36% | 39% |
| Twelve shards at twice the capacity: late frames after the first second | not run | 0 of 360 |
| The same: results as a share of the capacity; frames per shard of 30 | not run | 69%; 5 to 13 |
| One node dead, and a survivor loses 60% of its time | not run | about 1% late, 65% results |
| Changes of owner in 60 s without poles | 20 | 3 |

**The target of 90% of the capacity is missed.** It needs a shed frame to cost under a tenth of a result, and it costs a third.

| Step | Its own gain |
|---|---|
| The queue's growth in the demand | Results at 2.0 rose from 67% to 78%. Without it, the share kept falling while the queue was already draining. |
| Credit as a priority in the queue | The least served shard got 6 frames of 30 instead of 4. Of two shards with one phase, the second had always been too late. |
| No steps in short fusions, nor after a long pause | With a slowed survivor, the slowest frame took 248 ms instead of 416. Where other work fills the core, each yield waits for all of it. |
| Withholding late plans in a backlog | Late frames in the second second at 2.6 fell from 67% to 25%. |
| The third member is asked at most 32 ms after a fast frame would have been decided | After the owner's own timers had lagged, a stalled voter cost 82 ms of latency instead of under 70. At 13,500 intersections, late frames had spent 160 ms in their commit. |

The gain of the steps themselves was not measured apart, nor was that of counting a new owner's first fusion three times.

## What failed

| Tried | Result |
|---|---|
| The second highest CPU time of the last five fusions as the estimate | A takeover's first fusions raised it to 200 ms. No frame was then fused, so it never fell. Samples now expire. |
| Plan uploads for the highest recent share, or for all frames once the worker has time | In the first cost table, uploads alone then saturated the workers again. |
| Run all short timers before reading messages | Votes starved, and every frame at 2.6 stayed late. |
| A loaded standby waits for an owner that is still sending | A slow or deaf owner then cost results. With a fusion of 30 ms there was no time to wait anyway. |
| Count the queue in the admission throughout a saturation | It refused frames that would have been on time, in a cycle of 2 s. It now counts in the first 0.5 s only, which a failover to a slowed survivor needs. |

The tests of the first cost table pass by margins of 6 ms and a few points, and small changes move them either way.

## What stands in the way

- **The collapse.** Once the floor fills about 80% of what is left of a core, the backlog of the onset passes 600 ms. Every frame then takes a two-phase round, which costs more than the core has.
  One round for the whole backlog would end that, but the live stream cannot yet carry a range. `CircuitBreaker` and `OverloadRecord` therefore remain, beside the controller.
- **A takeover's first fusion** costs about twice a usual one, and the standby waits for the slowest recent frame plus 16 ms. With shards, that puts the slowest result well above 100 ms.
- **A site change** builds each shard's pipeline inside a frame, at 9 ms per 25 intersections on a busy VM, and all shards do so within 100 ms. A standby builds it at its first takeover.
  Building it when the epoch is decided would remove that. It may explain the late results of a site change with a node down, which were not reproduced.
- **Distant nodes.** With links that add 30 ms each way from the start of a run, three pauses of the primary in 20 s each made at least two frames late, and two did before this work.
  The standby started at about 135 ms, after a close at about 95 ms, which is later than such round trips allow. Why the close is that late was not traced.
- **A slow survivor.** With a zone down, a server with 58% steal stayed 99% busy as a voter and publisher, and its shards were late. It would have to stop publishing and sending grants, which its
  subscribers must then know. That is the next step.
- **First-touch page faults.** A replica that has never fused touches 30 MB in its first takeover, which no estimate covers.

On real processes, on a busy VM, one run each:

| Case | Result |
|---|---|
| Two disks stall for 1 s, 25 intersections | Nine frames late; 3 of 250 outcomes abstain |
| Takeovers without radio spikes, 25 intersections, a usual latency of 55 ms | 135, 113 and 109 ms |
| One node is stopped 60% of the time, 200 intersections in single sectors | 25 late and 175 shed in the first second, and none afterwards |
| 225 intersections in shards of three, with half the CPU time that they need | No results, and 7 to 60% late. All results were back within 2 s. |
| The same in single sectors, with 40% of it | All late, and some for 4 s afterwards |
| Three nodes on one core with two thirds of what they need (`known-26`) | 2,350 of 2,500 late |

On a second VM with 32 cores, `benchmarks/cpu_faults.py` played four cases at once, with seeds 26474, 27729 and 3876 and the default shards. The earlier code was not run beside it.
The load generator lagged by up to 60 ms.

| Case | Late outcomes per run | Results |
|---|---|---|
| 675 intersections need 0.85 of each core, and 55% of it is taken for 11 s. Counted after the first second. | 5,650, 600 and 4,125 of 67,500 | 2%, 17% and 3%, where 90% of the capacity is 47%. Nothing was late after the steal but 50 outcomes, and all results were back after 2 to 5 s. |
| 450: a node is killed for 4 s, and returns | 0 at the kill and 0 at the return. One run had 50 before the kill. | Up to 21% were shed in single seconds |
| 500: one node is stopped 60% of the time | 600, 50 and 250 | 56 to 100% a second |
| 450: two nodes lose 30% and 15%, and the third is killed. Counted from the kill. | 850, 100 and 800 | 25 to 100% a second |

So the model is far too kind: real workers at twice the capacity no longer collapse for good with shards, but they serve almost nothing, and are not always on time.

## Against the earlier code

`01a55688` and `dca024cd` alternated on an idle 32-core VM, with seeds 71831 to 71833. The host disturbed the earlier code's first round, so only its other two count.
The steal takes 55% of every core for 11 s, and is counted after its first second. The kill leaves two single cores.

| Case | Earlier code | This code |
|---|---|---|
| Steal at about 0.85 of a core (450 and 675 intersections): results; late | 0 (invalid), 18, 15%; 1,019, 299, 625 | 18, 18 (invalid), 22%; 1,125, 700, 450 |
| Steal at about 0.6 of a core (300 and 450): results; late | 5, 74, 78%; 779, 99, 250 | 56, 75, 75%; 200, 100, 100 |
| Kill at 450: late; shed; accuracy | 352, 0, 50; 98,057, 2,673, 6,528; 37.4, 94.5, 89.8 | 0, 0, 0; 851, 0, 0; 95.8, 96.6, 94.5 |

The new shedding therefore neither raised nor lowered the share of results in an overload. It gives that share at one and a half times the load.

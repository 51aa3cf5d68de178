# One load controller, and slow nodes

**Problem.** A node that lost 60% of its CPU time was worse than a dead one, because it kept its sectors unless a peer was under 70% busy. In an overload, the takeover timer, the hedge
and the proposer each had their own notion of load, and the share of served frames followed the latency in fixed steps.

## Design

`WorkMeter` measures, and `WorkerLoad` holds the thresholds on what it measures. The takeover, the hedge, the choice of owner and the proposer ask it.
`CircuitBreaker` and `OverloadRecord` still have rules of their own, and `shedding.py` maps levels to plans, so the consolidation is incomplete.

| Part | Rule | Why |
|---|---|---|
| Slow node | Busy time without CPU time marks a worker. Its peers treat it as failed. | Utilization cannot: by our estimate, a slow node without sectors reads as high as the peers that carry them. |
| Failure detector | A peer has failed after twice its usual silence on all shared sectors. | Under load, one sector's durations grow, and its takeover came too late. A peer that still sends needs no help. |
| Share of frames | It is computed from the measured utilization and the measured served share. | A plan acts up to 8 frames later, so feedback on latency alone overshoots. |
| Admission | A busy worker refuses a frame by its age, the commit time and half of its own queue. | The frames behind it are later still. |
| Bundles | Shed frames that are proposed together share each message and write request. | They had shared only the wake-up and the fsync. |

No vote rule changed, so the Spin models are unchanged.

## Results in virtual time

These use `SharedWorkers`, with the cost table unchanged. A factor of about 1.65 saturates three workers. Each cell is one run.

| Case | Before | After |
|---|---|---|
| 60% of one node's time is stolen at factor 1.1, for each node: late frames; results after 1 s | 1, 2, 0; 86 to 93% | 0; 100% |
| A kill at 1.0, and a survivor 1.5 times slower: runs with a late frame | 9 of 12 | 1 of 8 |
| A kill at 1.3, for each node: slowest frame, ms | 245, 205, 210 | 210, 172, 190 |
| A kill at 1.4: results in the first second | 97% | 96% |
| A step to 2.0: late frames in the first second; results afterwards | 43; 61% in seconds 1 to 7 | 26; 87% in seconds 1 to 4, then 77% |
| A step to 2.6: the same, and late frames afterwards | 57; 21%; 51 | 51; 17%, then 35%; 12 |
| A kill during an overload of 2.0: late frames; slowest, ms | 37; 663 | 21; 419 |
| Factor 3.3 | All late | All late |

The rows for 1.1, 1.3, 2.0 and 2.6 predate the queue's term in the admission.

| Step | Its own gain |
|---|---|
| Avoiding a slow node | The first row. It also ended `lagging_standby`, whose cause was that a busy receiver selects cheaper plans. |
| The detector's early takeover | With a kill during the overload, 11 late frames in the first second instead of 30. |
| Bundles | Results after 4 s at 2.6 rose from 14% to 37%. The model charges per message and request; we did not measure the real saving. |
| The queue's term in the admission | With the slow survivor, 1 of 8 runs was late instead of 3 of 5. Results in the first second after a kill at 1.4 fell from 99% to 96%. |

## Results on real processes

All ran on four cores of a shared VM. None has a simultaneous run of the previous code.

| Rig | Result |
|---|---|
| Three `dense` workers on one core, with 1/1.5 of their CPU time: late outcomes of 2,500 in seconds 5 to 15 | 1,200 and 742. Earlier versions had 2,500. Full service returned within about 2 s. |
| The same at 0.95, with eight pauses of the primary | Six had late outcomes, of 1 to 5 frames. The overload alone makes some late too. |
| 100 intersections on three cores, one node stopped 60% of the time | None late in two runs. One had no `overload` abstain. The other had 100, which we did not locate; in the first, all shedding was during the start, when the nodes shared a core. |

The capacity with a slow node is unknown, because one core could not generate 200 intersections on the busy host.
A slow node without sectors has too little work to measure its loss, so it takes them again after each back-off, and is then detected again.

## What failed

| Tried | Result |
|---|---|
| Cut the share in proportion to the growth of the queue, in each interval | The cuts compounded before any took effect. The share reached 0, and results at 2.0 fell from 61% to 43%. |
| One share for plans and for shedding at once | Frames whose uploads had been paid for were shed, and a brief dip cost 8 frames. |
| Estimate the cost without the coming cheaper plans | After a failover that those plans relieve, a third of the frames abstained for 2 s. |
| A fixed target utilization | On real workers that share a starved core, frames were late at a utilization of 0.5, and none was shed. The target now falls when decisions are nearly late. |
| Lower that target in every late interval | The backlog of the onset drove it down, and results at 2.0 were 47%. |

We had guessed that the floor of an abstain caused the collapse of three real workers on one starved core. With every frame shed they use 40% of their usual CPU time, and that rig leaves them 67%.
The collapse came from takeovers: a standby's first fusion took about 250 ms there. A standby that is short of time and has no uploads now abstains without it.

## Not done

- An abstain still costs 40% of a result on one real `dense` sector. Serving 90% of the capacity at twice the load needs about 10%, so one round and one publication would have to cover many frames.
- The search for the highest share still makes frames late on a starved core, where one fusion takes over 100 ms.
- Frames at the onset of an extreme overload can still be saved as `outage`.
- **Uploads through a stalled commit.** Windows would have to last 15 frames instead of 5. That exceeds `EPOCH_LEAD_FRAMES`, needs uploads to name their grant, and at small budgets takes from the planner
  the bytes that it moves between poles. It also needs collections for frames without a decided plan. The stalled frames are late anyway, so it gains only the few frames after the stall.
- A returning node, a paused primary at 60 ms and the slowest result at a takeover on an idle worker were not examined.

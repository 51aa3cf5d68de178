# A takeover in two steps

**Problem.** Single faults still made frames late: at mixed distances (279, 272 and 255 ms), beside a node with
slow links (288 ms), and on busy servers after a power loss (354 ms). Nearly every rule in the scheduler existed
because a Prepare preempts the owner, so that a wrong guess by any of three members cost a round.

Figures are from virtual time unless stated.

## The mechanism

A quorum for phase 1 is the standby and the third member, and Paxos does not care in which order they promise. If
the third member promises first, the owner can still commit with the standby. So the standby asks only the third
member, and adds its own promise when the answer arrives. That answer also proves that the standby can receive, and
that it has a quorum without the owner. Only one standby has a short timeout, since a second failure has no deadline.
No safety rule changed.

This replaced the rules for staggering the standbys, a third member that is down, unread input, responsiveness and
undecided predecessors. It costs the overlap of fusion with phase 1, about 8 ms, so the latest decision moved from
226 to 230 ms. The code is no shorter, because congestion and overload needed rules of their own again.

Rejected on paper:

- **A liveness message at each close** costs a wake-up per frame, and misses an owner that dies just after it.
- **A Prepare for every frame** makes the standby's failure cost the owner both phases: six one-way delays, not five.

## What each later change fixed

| Symptom | Cause and change |
|---|---|
| 329 ms, 1 s after a restart | A fenced standby's Prepare blocked the only quorum. A standby now needs a quorum without the owner, and a member that is warming up is not chosen. |
| 255 to 258 ms at 60 ms, `dense` | The round trip was estimated as twice the minimum less the median, which probably fell short behind fusions. It is now the minimum. |
| 260 ms | A late Accept of the owner displaced the takeover's in the third member's tally. |
| A whole sector abstained with `failover` | The standby had fused its own next frame first. A replica now fuses an undecided earlier frame before a later one. |
| Frames without tokens in a spike after a pause | The latest close depended on a standby's measured durations. It now depends on round trips alone. |
| 260 ms at 60 ms, in most takeovers | Subscribers had begun to follow only two replicas, and the one that learns first was the other. Across a long link, the last member is now the standby. |
| 428 to 717 ms, 1 s after a kill on busy workers | A saturated survivor gave its sectors to the dead node, whose last heartbeat showed spare time. Late frames fell from 13 to 1 at 75% utilization. |

## Congestion

Late frames of 600 in three seeds, in the model of `tests/replication/test_congestion.py`. Each row adds to the last.

| CPU time per input | 5 ms | 6 ms |
|---|---|---|
| The previous scheduler | 9, 20, 4 | 599, 599, 50 |
| Two steps, and no round for a late frame while its owner commits earlier ones | 93, 168, 494 | 491, 562, 517 |
| Timeouts include the heartbeats' time in queues | 45, 35, 95 | 521, 553, 492 |
| The round trip is the least of 24 samples, not 6, and a backlog delays every hedge | 0, 0, 7 | 22, 38, 303 |

With six samples, queues were mistaken for distance, and all three members voted on every frame.

**A mistake that stopped sectors for good.** Durations are measured only on decided frames. After frames of 500 ms,
the timeouts exceeded the 800 ms for which a frame is live, so no frame was decided and they never fell. Separate
machines and a random schedule both found it. Every wait now ends at 600 or 700 ms.

## Busy survivors

`python -m benchmarks.loaded_failover --repeats 1` kills each of three workers, 10 ms apart. Of 576 frames:

| Survivors' utilization | Slowest, ms | Late | If one survivor also loses a third of its CPU |
|---|---|---|---|
| 61% | 181 | 0 | 1 late, 266 ms |
| 67% | 202 | 0 | 15 late, 322 ms |
| 79% | 253 | 1 | 99 late, 373 ms |

The slowed survivor needs 90 to 120% of a core, so only shedding can help it. These gained nothing:

- Fusing a takeover before the worker's own frames: 243 ms against 236 at 76%.
- A timeout of at most 1.5 times the median duration: the same slowest frames.
- Handing a sector to a busy member whose utilization is 0.15 to 0.3 lower: 33 and 77 late, against 15 and 99.
- Suspecting the owner at step 2 rather than at the decision. It multiplied the takeovers at the start of an overload.

A takeover's first frame took 13.6 ms under a profiler, against 6 without for the others. Seeding the slots was 3 ms
of that and the calibration snapshot 1.3 ms. Neither was optimized.

## Not solved

- At round trips of 10, 30 and 60 ms, two of three `dense` runs had three frames at 260 ms. The owner was paused 5 s after
  the last member had restarted. That member was still excluded from the receivers, so the second member was the standby.
- On separate machines, takeovers during a radio spike closed at 221 to 227 ms on busy workers, which is too late there.
  The likely cause is the rule that leaves a usual frame 1.5 times its work before any takeover.

## An earlier last start

On VMs, takeovers in a radio delay spike closed at 221 to 227 ms, and were late. The backward schedule
allowed one and a half times a usual frame's work, but a takeover also waits for a durable promise, and its
first fusion seeds the slots. It now allows three times. In virtual time, the slowest result at round trips of
60, of 10, 60, 60 and of 10, 30, 60 ms fell from 228, 237 and 228 ms to 216, 210 and 216. The loaded failover was
unchanged in five cases. In the sixth, which overloads a survivor, late frames rose from 48 to 60.

# The core that handles the network

**Problem.** At 13,500 intersections, [one worker index had 89% of the shed results](where-the-time-goes.md#with-the-rule-of-two-proofs), while the servers were a quarter idle. Each VM receives its packets on core 6 and sends them on core 7,
as with a network card that has one queue. Worker 6 of every server was pinned to core 6, and 90% of the shards have one worker index on all three servers. Role balancing cannot help a shard whose replicas are all slow.

| Option | Outcome |
|---|---|
| Place a shard's replicas on different worker indices | Not built. Equal indices save connections and packets, and existing sites would have to copy history. |
| Do not pin | The wait for a core evens out, at the higher level: 20 ms on every core, against 10 ms on six cores and 18 on two. That is one pair of runs with similar steal, the third and fourth below. |
| Leave the network's cores without a worker | Not tried. It gives up a quarter of these servers, and the node cannot know which cores they are. `--cores` allows it. |
| **Start each zone's workers at another core: 0, 2 and 5 of eight** | Chosen. It changes no placement and no message. At most one replica of a shard is then on either core. |

## A sixth of the site

Two groups of three 8-core VMs played 2,250 intersections for 65 s on `3e5e9179`, with one server paused for 25 s. We had planned six runs each, and stopped after four, because steal decided every outcome.
The network's cores also had only 9 points more system time here. The first run of each group is missing from the table, since two of its five load machines had not started in time.

| Group, cores | Steal of the survivors during the pause | Late, of 1.46 million | Shed | Load machines that lagged | Highest lag at p99 |
|---|--:|--:|--:|--:|--:|
| 1, another per zone | 8, 21% | 4,200 | 7,732 | 0 | 36 ms |
| 2, another per zone | 5, 32% | 22,700 | 18,645 | 2 | 56 ms |
| 1, not pinned | 4, 1% | 1,400 | 952 | 1 | 96 ms |
| 1, equal | 2, 1% | 0 | 100 | 0 | 18 ms |
| 2, equal | 55, 17% | 89,050 | 171,272 | 2 | 74 ms |
| 2, not pinned | 7, 49% | 46,875 | 171,656 | 1 | 64 ms |

## Full size

Totals cannot be compared between such runs, but the cores within one run can. The rows count the shards whose servers had little steal, and all runs are invalid.

| Run | Share of core 6: of the frames fused | Of the shed results | Wait for that core, and for cores 0 to 5 |
|---|--:|--:|--:|
| Equal cores, `3e5e9179`, 192 s, all servers | 11% | 89% | 53, 13 ms |
| Equal cores, 30 s with a zone paused | 12% | 44% | 37, 12 ms |
| Another per zone, the same VMs and fault | 9% | 34% | 40, 12 ms |
| Another per zone, the same VMs, 210 s without a fault | 4% | 11% | 47, 17 ms |
| Another per zone, `eaf6966d`, 192 s of two runs, all servers | 5% and 5% | 50% and 43% | 44, 13 and 50, 12 ms |

The core is as slow as before, but role balancing now moves primaries off it. That takes longer than the 30 s of the second and third rows, which do not show a gain.
The last row compares with the first, and shows that half of the problem remains.

**Cost.** Three times as many shards have one replica on that core, whose votes are slower. We did not measure that apart.

## Leaving a contended core

Moving roles takes one move per 4 s, and cannot move a vote. So a pinned worker that has waited in the run queue for a fifth of a second now uses all of its node's cores for 30 s.
That time doubles, up to 16 minutes, while its core stays contended. The other workers stay pinned, and steal time does not count.

We ran 200 intersections on one machine. One node had two workers on two cores, and a real-time process took 70% of one of them, in bursts of up to 42 ms, from 1 s on. Another node was killed at 5 s. The versions alternated, with 36,000 outcomes each.

| | Late | Shed | Late after the first 3 s |
|---|---|---|---|
| Always pinned | 50, 300, 400 (invalid), 250 | 0, 250, 100, 50 | 50, 300, 400, 100 |
| Unpinned from a tenth | 300, 0, 0 | 250, 0, 0 | None |
| **From a fifth** | 50, 0 | 0, 0 | None |

From a tenth, the second worker was unpinned too in all three runs, which gives up pinning altogether. From a fifth it never was. A fifth run of the first row did not start.

**Cost.** Each new try of the core is another second of contention. **This was not run on separate machines,** where the other cores are busier, and where interrupts that are charged to the worker's own CPU time would not show as a wait.

**Test.** `tests/server/test_cores.py`.

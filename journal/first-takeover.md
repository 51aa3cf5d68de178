# A standby's first fusion

## Problem

The first frames after a failure are the latest ones, and a zone loss makes every worker take over several shards at once.
A standby's first fusion of 50 intersections took 33 to 43 ms of CPU time, and its later ones 7 to 13. We had blamed cold caches
and the resumption from the decided outcome.

## Method

A hook in real workers logged the thread's CPU time and page faults for each proposal, and for each Python call of the first two.
The host was a busy Xeon VM, so the counts are more reliable than the times.

## Causes

| Cause | Cost | Change |
|---|---|---|
| The decoder's tables were built in the first frame. The warm-up keeps its bundles by hash, and a built-in copy displaced the site's own object. | 12 to 20 ms and 130 to 330 page faults, once per worker | The site's object is the one that is warmed up. A bundle of a rollout builds its tables in the thread that loads it. |
| The slot pools, the calibration's records and the coverage trails had never been written. | 1,760 to 3,200 page faults in the first fusion, and up to 1,300 in the second | A thread populates the used third of the pools, and the other arrays, when a replica starts. |

With the second change alone, a first fusion had 80 to 810 page faults. With both, it had 100 to 340, and took 23 to 24 ms.
What remains is the resumption, which unpacks two outcomes and seeds the slots, and a first plan.

A standby now holds about 18 MiB more per shard of 50 intersections. It needed that memory after a takeover anyway.
The pipeline of a changed layout is still created, and touched, in its first frame.

## Shards of three

A shard of three or four sectors takes 6 to 20% less CPU time per result than one of two, but its first takeover had been late. The same hook, on an AMD EPYC VM with 75 intersections per shard, gave
23 ms for a first fusion, against 8 to 11 ms for a usual one. No item of it exceeded 3.5 ms.

| Item | Cost | Change |
|---|--:|---|
| The calibration's snapshot | 3.5 ms | Two loops over the intersections are array operations. |
| The steady objects | 1.2 ms | Only `detections` reads them, so other bundles skip them. |
| Page faults in the calibration's logs, the planner's tokens and the unobserved areas | About 600 | They are populated with the other arrays, for about 3 MiB per replica. |

A first fusion then took 17.8 ms where a usual one took 9.7, as the medians of one run. What remains is flat: seeding the slots 2.7 ms, the inherited impairments 1, and the first outcome and plan 1 each.

### Shorter steps

A trace of each input showed that the queue mattered more. Every vote of a takeover waited up to 15 ms behind the kernels of another shard's fusion, which ran as one step, and a takeover has four such waits.
They now run as three steps, of 2.8, 2.6 and 1.9 ms for 75 intersections. In the three cases of `benchmarks/steal_bursts.py` with all nodes, late frames fell from 47 to 40, which is within the noise.

### The last close

Each pole of a further sector had moved the last close forward by 0.32 ms, on any machine. That is now only the upper bound: a shard allows 3.5 times the measured work of its frames.
On this machine, a shard of four with `compact` then waits for uploads as long as a single sector.

### The size

Each run had three nodes of one core. With `spike_fraction = 0.15` every frame waits until its last batch, which is the worst case, and each node in turn was paused for 1.2 s, five times in all.

| Bundle | Intersections | Size | CPU per result, ms | Usual and first fusion, ms | Slowest, ms | Late | Takeovers that abstained | Run |
|---|--:|--:|--:|---|--:|--:|--:|---|
| `compact` | 300 | 2 | 0.399 | 7.1, 12.4 | 226 | 0 | 0 | Valid |
| `compact` | 300 | 3 | 0.334 | 9.7, 17.8 | 230 | 0 | 0 | Valid |
| `compact` | 300 | 4 | 0.334 | 13.3, 21.2 | 230 | 0 | 0 | Valid, on a busier machine |
| `dense` | 225 | 3 | 0.364 | 10.4, 16.4 | 210 | 0 | 0 | Invalid |
| `detections` | 100 | 2 | 0.559 | 12.8, 17.5 | 210 | 0 | 0 | Invalid, on a busier machine |
| `detections` | 75 | 3 | 0.427 | 9.2, 14.9 | 193 | 0 | 0 | Valid |
| `detections` | 100 | 4 | 0.529 | 24.1, 31.4 | 205 | 0 | 3 of 9 | Invalid, on a busier machine |

The default is three. Four holds with `compact`, but a shard keeps its size when its bundle changes. With `detections` its last close moved to 93 ms, which loses the uploads of a spike, and a third of its takeovers abstained.
Between zones that are over 10 ms apart, the round trips take that reserve, so the default there stays two.

Further pairs alternated at about `ed74a2d1`, with the usual radio and new seeds. None had a late or shed result. The load generator shared the nodes' cores, and an asterisk marks a run in which it lagged.

| Case | CPU per result with three, ms | With two | Accuracy with three | With two |
|---|---|---|---|---|
| Field world, 300, a node killed | 0.344, 0.284\* | 0.368\*, 0.301 | 95.5, 95.4 | 96.2, 95.4 |
| The same with 60% of one node's time taken | 0.387\*, 0.381\* | 0.351\*, 0.364 | 93.1, 94.4 | 95.8, 95.1 |
| `bolinas`, 300 | 0.375\*, 0.384\*, 0.393\* | 0.433\*, 0.419\*, 0.445 | 96.4, 97.6, 96.6 | 98.5, 98.3, 97.5 |
| `bolinas`, 150 | 0.391, 0.382, 0.519\* | 0.514, 0.478\*, 0.445 | 97.8, 98.5, 75.0 | 96.7, 98.5, 97.9 |

So the gain is about a tenth, and there was none beside a slow node. At 300, the runs with three were less accurate and had a median latency that was 11 to 44 ms longer, but all except one were invalid.
We suspect the generator, which had to wait for longer fusions on its shared cores, and did not prove it. The valid runs at 150 show no such difference.
In virtual time, a round trip of 10 ms cost a shard of three no accuracy on seeds 9501 to 9503. 500 and 600 intersections need more than these four cores, and were not run.

### What failed, or was not built

- **Runs with simulated zones** made every size late. The simulator delays a link inside the sender's event loop, so a message that is due waits for that worker's next fusion.
- **Runs beside other programs** were invalid until the run had more scheduler weight: with autogroups, the idle priority of another session has no effect.
- **Seeding the slots while the promise is awaited** would hide about 5 ms between near nodes. Distant standbys prepare nearly every frame, and on a busy worker that wait is not idle.

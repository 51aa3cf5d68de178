# A worker's resident memory

## Problem

In `benchmarks/soak.py`, a worker with four replicas grew from 200 to 219 MiB in an hour, and still by
0.2 MiB a minute at the end. Four fifths of that was free space in the heap.

## Method

Each of the three nodes of one soak (100 intersections, one worker per node) ran a different variant.
Every minute a thread logged `mallinfo2` and each arena's size, and every three minutes the bytes
reachable from each attribute of the replicas. A script walked the heap's chunks through
`/proc/PID/mem`, and attributed the small ones to NumPy's cache or malloc's thread caches. The walk
found in seconds what the curves needed half an hour to show.

## Causes

1. **Every TLS read allocated 256 KiB**, in uvloop, and shrank it to the bytes received. Any small
   block that was then placed in the remainder, and stayed, made it too small for the next read. The heap
   had six or seven holes of 254 or 255 KiB. With one arena it grew by 0.35 MiB a minute for 48 minutes.
2. **Caches pin small blocks.** NumPy keeps seven freed blocks of every size below 1,024 bytes, and
   malloc seven of 64 sizes per thread. They reached 1.1 and 1.2 MiB in 48 minutes, which was the
   suspected small leak. Their limits are 3.5 MiB, and 0.23 MiB per thread.
3. **Each of 20 threads had an arena** that kept its own high-water mark: 8.2 to 10.5 MiB in total.
4. **pathlib interns every file name**, and each history flush interned and freed some. That
   eventually rebuilds the 3.7 MB table of interned strings, which matches the largest step in the earlier soaks.

No container leaked: the replicas' reachable data stayed between 25.4 and 26.4 MiB for 48 minutes.

## Options

Resident MiB, one worker each. All but the first row avoid the interning.

| Variant | Minute 5 | 15 | 30 | Page faults per second |
|---|---|---|---|---|
| Before | 207.6 | 211.0 | | 5 |
| One arena | 199.5 | 203.4 | | 5 |
| `malloc_trim` every 10 s | 203.7 | 204.9 | 205.4 | 80 |
| A fixed mmap threshold of 128 KiB | 197.4 | 199.2 | | 1,200 |
| One arena and that threshold | 195.4 | 196.8 | 197.2 | 850 |
| One arena and `malloc_trim` | 194.4 | 196.6 | 197.4 | 80 |

The last row looks flat, but it hid cause 1: the heap kept growing, and a trim went from 1.5 to 4 ms.
Peer links therefore also read into one reused buffer. With that, the heap's free space stays at 4 to
6 MiB. Trimming remained because HTTPS requests still allocated those 256 KiB, and because it returns memory after a burst.
[Later](per-result-work.md), requests got a reused buffer too, and the trim became rare.

## A leak that the fix introduced

With the reused buffer, live memory began to rise by 0.45 MiB a minute. The walk showed 12 to 15
TLS buffers for four connections. uvloop keeps a buffered protocol's bound methods after the
connection closes, so each closed link was a reference cycle with 600 KiB.

The collector never freed them. CPython runs a full collection only when the promoted objects number a
quarter of those that the previous one counted, and that count was taken before `gc.freeze`. A closed
connection now drops its transport, a test checks that without the collector, and one collection after
the freeze resets the count.

## What can grow

A reading of every container in the server, replication and planner packages found these. The others
are keyed by node, pole or intersection, or hold only live frames.

| Structure | Bound |
|---|---|
| Decided frames in memory | 32 per replica, or 512 while the disk stalls |
| Stored frames | Two integers per contiguous range; no index is cached |
| Epochs | One small entry per configuration change of the sector, never removed |
| Names of segments whose write failed | One per 4,096 frames of a failing disk |
| Pole addresses | 16,384 per worker |
| TLS buffers | About 600 KiB per connection, resident only as far as they have been touched |

## Result

In the hour's soak at 200 intersections, the six workers' ten-minute means were 198.1, 199.9, 200.6,
200.9, 201.1 and 201.1 MiB. The second half hour's slope fell from 0.2 to 0.013 MiB a minute.

That soak serves plain HTTP. A 55-minute one with about 160 HTTPS connections per worker, in a network
namespace, is less clear. It had one worker per variant:

| Variant | Minute 10 | 30 | 55 | MiB a minute from minute 30 |
|---|---|---|---|---|
| As shipped | 217.2 | 216.7 | 218.6 | 0.15, between 214 and 221 |
| Without `malloc_trim` | 219.9 | 224.3 | 227.6 | 0.07 |
| With a fixed mmap threshold too | 202.1 | 205.9 | 206.8 | 0.00 |

uvloop gives each connection a 256 KiB buffer. In the heap it may lie on pages that are already resident,
which no trim can release. The fixed threshold avoids that, but costs about 1,000 page faults a second
with JSON subscribers. Its effect on deadlines was not measured, so it was not adopted.

## With huge pages and TLS

A worker of release 0.4.0 had grown by 10 MiB in nine minutes, and was still rising. `python -m benchmarks.soak 65`, which now always uses TLS, played 100 intersections on three
nodes of one worker at `8e5d2e8b`. Each worker had about 100 streams that reconnected, and a thread logged `mallinfo2` and Python's block count every minute.

| Mean of minutes | 16 to 25 | 26 to 35 | 36 to 45 | 46 to 55 | 56 to 65 |
|---|--:|--:|--:|--:|--:|
| Resident MiB, the mean of three workers | 292.5 | 296.6 | 299.6 | 302.3 | 302.0 |
| Allocated in the heap, MiB | 147.7 | 148.6 | 149.3 | 150.6 | 149.7 |
| Python's blocks, thousands | 646.6 | 646.3 | 646.0 | 647.1 | 645.9 |

The host was so busy in the first eleven minutes that the sectors hardly fused. When they began to, each worker rose from about 210 to 290 MiB within two minutes.

The early growth is not allocation. In minutes 1 to 11, one worker's resident size rose by 19 MiB and its allocated bytes by 1. Arrays are allocated at their capacity and become resident when they are written,
and collapsing a huge page makes the rest of it resident too. Both end at the size of the mappings. The allocated bytes rose by 2 to 3 MiB in 40 minutes, which is within the limits of the caches in cause 2.

A second soak, of 52 minutes at `a6934186` with 50 intersections on a quieter host, levelled off within a quarter of an hour. From minute 16, the ten-minute means of two workers were
230.5, 229.8, 229.5 and 231.7 MiB, and 231.5, 231.5, 230.2 and 232.8. The third ran `tracemalloc`, whose total was 28.3, 29.3, 26.7 and 28.4 MB at intervals of ten minutes. No line of code grew steadily.
The largest step was the buffers of the grant datagrams, which keep their greatest size. We found no leak, and changed nothing. Neither soak would show one of less than about 3 MiB an hour.

A node of two workers at 200 intersections sums to 970 MiB, against a target of 700: about 225 for the supervisor, 127 for each history process, and the rest for the workers. The supervisor
and the history processes each have only 4 to 9 MiB of their own, so the sum counts the inherited pages several times. Forking the history processes earlier, or unmapping LLVM's code
in the supervisor, would lower the sum by about 200 MiB and free nothing, so we did neither. [Populating a standby's memory](first-takeover.md) added about 50 MiB.

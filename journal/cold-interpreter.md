# Why interpreted code is ten times slower in a worker

## Problem

`perf` gave the interpreter 42% of a worker's CPU time, the kernel 23% and compiled code 18%. Yet a
trace counted only 1,800 Python calls and 63,000 bytecodes per sector and frame over three replicas,
which a warm loop runs in under a millisecond. We wanted to know what the rest waits for, and whether
it can be had cheaper. All figures are from a shared, busy VM without performance counters.

## Memory latency

A kernel followed 1,000 pointers after a sleep of 20 ms. Times are in ns per cache line.

| Layout | Dependent loads, cold | Warm | Independent loads, cold |
|---|---|---|---|
| 128 bytes apart | 217 | 22 | 21 |
| One per page of 4 KiB | 613 | 79 | 80 |
| The same within huge pages | 258 | 55 | 24 |

Independent loads are ten times cheaper, so prefetching the working set at each wake-up looked like a
large gain.

## Prefetching does not help

A prototype recorded the code objects, functions, globals and instances that one exchange of peer
messages touches, 481 cache lines, and prefetched them after a sleep of 15 ms.

| Before the exchange | Its time, µs |
|---|---|
| Nothing | 329 |
| Prefetch those objects | 312 |
| Prefetch them and the interpreter's main loop | 303 |
| Run a separately imported copy of the same modules | 94 |
| Run the exchange itself | 36 |

In a second workload, reading all of libpython first took 401 µs to 322, against 71 warm. So little of the
cost is the program's own objects, and loading the machine code as data recovers little of the rest. We
conclude that it is the processor's front end, above all its branch predictors, which software cannot
prefetch. The cost is then about 0.4 ms for each episode of interpreted code: at a wake-up, in another
thread, and again after fusion or 25 sends. Debian's optimized interpreter was 15% faster in the cold case.

## What followed from that

| Change | Its own gain | Kept |
|---|---|---|
| The owner reads its uploads in the wake-up of the relay | One wake-up fewer per frame; not timed alone | Yes |
| Cache Numba's result types in C, and move the object arenas to huge pages | 2.2, 2.8 and 4.1% together | The first, which is one line. The second takes 70 MB per worker. |
| Two sectors share replicas, phase and wake-ups | 5%, for 9 ms of median latency | No |
| The same with four sectors | 4%, for 24 ms | No |
| Repeat a lost window grant only in the replica's own turn to send | Not measurable on the busy host | No: two tests of lost grants failed |

One sector of 100 intersections took 40% less CPU time than four of 25, so we expected more from sharing.
A timeline showed why it fails: the fourth fusion in a row still took 4.5 ms against 5.5 for the first,
each sector's 25 sends cooled the interpreter again, and the votes completed in separate wake-ups.

## The result against 0.1.0

Commit `b70dc9c` alternated with 0.1.0 on a 32-core AMD EPYC VM without AVX-512 that ran nothing else. Each run
played `bolinas` for 25 s with seed 7741. Subscribers followed two replicas, and three in 0.1.0. The kernel
worker that flushes vote writes is not counted. A cell has the CPU time per result, then the median and the
slowest latency, all in ms.

| Run | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| 0.1.0, `compact` | 0.638; 90, 145 | 0.506; 86, 135 | 0.609; 93, 162 |
| 0.1.0, `dense` | 0.596; 88, 141 | 0.535; 87, 141 | 0.640; 89, 141 |
| `compact` | 0.422; 45, 136 | 0.671; 68, 171 | 0.497; 47, 132 |
| `dense` | 0.564; 77, 148 | 0.655; 88, 238 | 0.537; 76, 143 |
| Field sensors, rough traffic | 0.457; 46, 133 | | |
| `subscribers.replicas=all` | | 0.699; 65, 272 | |
| One packed stream per sector | | | 0.464; 46, 135 |

The host was not quiet. The VM's cores waited 19, 0 and 72 s for it in the rounds of 0.1.0, which took about
90 s each, and 10, 418 and 5 s in the others, which took about 190 s. The run with all replicas had 50 late
results and was reported as invalid. No other run had a late result.

The medians are 18% lower for `compact` and 5% lower for `dense`, but both differences are smaller than the
range of 0.1.0. Even the best run is far from the target of half. An earlier comparison, with seed 9127, AVX-512 and
three replicas followed, gave 0.54 ms against 0.49 for `compact`, and 0.58 against 0.59 for `dense`.

The median accuracy of `compact` was 98.51 against 98.53. That of `dense` was 97.82 against 98.40, and lower in
every round; we did not look for the cause here.

Each round also had a run of 24 s without delay spikes, with seeds 88311 to 88313. It killed the primary of
sector 0 at 3.03 s for 3 s, and paused that of sector 1 at 20.03 s for 2 s. The slowest results took 143, 192 and
140 ms, and none was an abstain. The second of these runs was reported as invalid.

On the final source and an idle VM, three alternating rounds of `compact` with seed 7753 took 0.592, 0.578 and 0.602 ms
per result, against 0.731, 0.693 and 0.647 for 0.1.0. The first scored 97.88 and the others 98.5; we do not know why.

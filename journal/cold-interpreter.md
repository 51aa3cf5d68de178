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

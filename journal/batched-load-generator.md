# A load generator for capacity tests

## Problem

The generator took four times the CPU time of the servers, and its lag invalidated most large runs. On
a fully loaded 32-core Xeon VM, one sector-frame took 67 ms: world 12, poles 38, radio 5, subscribers 5
and recorder 7. The servers took 18. Figures below are ms per sector-frame on that VM, and single runs
differ by about 10%.

## Options

| Option | Outcome |
|---|---|
| Replay recorded upload bodies through live agents | An earlier prototype was 3.4 times cheaper, but its bodies exceed the grant as soon as a plan shrinks. |
| Record ranked tokens, and cut the list to the live grant | Not built. The ranking and the summary depend on the grant's hint and on what the pole has sent before, and fusion acts on that summary. The servers' work would then drift with each change of the planner. Five minutes of one world would also take 2.6 GB. |
| Share one live world and its tracker, and run the real selection per sector (chosen) | Nothing is prepared, memory is constant, and the ground truth is known, so every sector is scored. Selection stays the largest cost. |

The tracker's output does not depend on grants, but the selector's state does. That is where the work is
divided. The result is exact: given the downlink of a virtual run, the batched poles send the same bytes at
the same times as the production agents, at every budget and policy that the test tries.

## Changes

The first five also serve the full generator, and the first three the virtual clock. A virtual run of the
field world at 1 Mbit/s gave the same rows in all 13 record tables as before.

| Change | Process | Before | After |
|---|---|---|---|
| The radio model is a kernel over a table of datagrams, and another kernel sends those that are due | Radio | 5.2 | 4.3 to 5.3 |
| The inspector authenticates uploads in a kernel; results are recorded from their rows, not from parsed JSON | Recorder | 7.1 | 2.8 to 3.3 |
| Streams are read by a protocol object instead of aiohttp | Subscribers | 4.6 | 3.5 to 4.5 |
| Six sectors share a process | Subscribers | 3.5 to 4.5 | 2.4 to 2.8 |
| The value networks evaluate 16 rows per vector | Each pole's selection | 23 µs | 18 µs |
| One kernel call per sector selects, encodes and seals; the poles advance in steps of 20 ms, in the radio's process | Poles and radio | 43 | 9.8 |
| Sectors that share a world encode each token once; the bundle's tables are no longer passed inside a tuple | Poles and radio | 9.8 | 6.7 |

The last two changes were not measured apart. Encoding took 30 µs per pole, and the slow path by which Numba
types a tuple that holds a struct reference took 7% of the process.

In a process of its own, the radio gains little, because its cost is its 24 wake-ups per frame. The batched
poles run one radio delay ahead of the clock. That is exact, since whatever reaches a pole in the next 20 ms
has already left its node, and it leaves them 20 ms to compute each step.

## Wrong guesses

- **Python could stay on the path of each upload.** At 5 to 10 µs per step of a cold interpreter, 100 uploads
  would have used the whole target. Grants and hellos do stay in Python, at about 27 datagrams per frame.
- **Alternating runs would show a 5% match of server CPU.** Three pairs gave 18.0, 20.2 and 22.5 ms against 20.0,
  17.7 and 18.6, as the host's load changed. The benchmarks now play their variants at the same time.

## Two bugs that the generator found

**A node sent an empty datagram to a pole.** The kernel that sends grants allocated its I/O vectors, stored
pointers to them, and called `sendmmsg`. Numba frees an array after its last use, which was before that call.
Workers use one malloc arena and kernels release the GIL, so another thread could reuse the block in between.
The agent drops such a datagram silently, whereas the new code raised an exception, once in about ten runs.
`test_sending_reads_no_freed_memory` makes `free` overwrite blocks, and failed every time. The arrays are now
arguments of the kernel that sends.

**Simultaneous kills came 3 s apart.** The launcher waited for each node's exit before it killed the next, and
a process that is inside a disk write exits late. It now waits only before it alters the disk or restarts the node.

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

## Result

With both generators playing at once, the servers' CPU time differed by +1.7% at 20 Mbit/s and -1.7% at 1 Mbit/s, as means of three rounds,
and bytes and packets by at most 1.6%. Two earlier sets ran while the host stole 10% of the CPU time, and were invalid.

| Intersections | Cores, with the nodes | Generator, ms per sector-frame | Run |
|---|---|---|---|
| 100 | 6 | 18.2 to 20.5 | Valid |
| 300, with TLS | 6 | 15.2 | Valid; economy plans halved the uploads |
| 400, with TLS | 6 | 11.3 | The same |
| 550 | 6 | Not measured | Valid; the nodes were overloaded and late, and no pole exceeded a grant |

That is 3.3 to 5.9 times cheaper than the 67 ms at the start, and so misses the aim of ten. Without the world, which takes 28 ms however many
sectors share it, a sector takes about 12 ms with full plans: 3 for selection and sealing, 3.5 for the rest of the poles and the radio, 3 for
the subscribers and 2.5 for the recorder. Apart from selection, those profiles are flat.

For 13,500 intersections on 36 nodes, `simulate init` takes 40 s, and a load machine about 35 s and 440 MB before its first frame. In each, 19 s are
the placement of sectors, which the scenario's validation repeats. The report took 5 s for 550 intersections and 20 s, on six cores.

A stall of the poles across the end of a run first hung it, because they waited for a frame after the world's last. Without that wait, the run
passed, because the loop ended before it had sampled its lag. Both are fixed and tested.

## Steadier on slow machines

At 13,500 intersections, a few slow load machines made whole runs invalid. A process with the poles of six sectors used half a core here, so it would be saturated on a machine of half the speed
while other cores idled. It now holds about 300 poles, and the sectors of one shard go to different processes. We did not measure that change by itself.

One process also computed a world and tracked its views, which took 40 ms per frame for 25 intersections, and could not keep up with 100. Tracking now has a process for each 150 poles.
Twelve sectors of 100 intersections then played with a lag of 34 ms at p99. The generator is no cheaper: a sector takes about 13 ms per frame, of which the poles take 7.8, the recorder 3.6 and
packed subscribers 1.5. Opening grants and sending hellos in Python are the largest parts that a kernel could still take, at about 1.6 and 1.1 ms.

## Measurements at 8e5d2e8b or earlier, from the manual

`python -m benchmarks.load_generator bolinas --set duration_s=15 --set site.intersections=50 --set cluster.workers_per_node=1`
plays both generators at once, with TLS. These are means of three rounds on six cores of a busy Xeon VM, per sector and frame.

| | `full` at 20 Mbit/s | `batched` | `full` at 1 Mbit/s | `batched` |
|---|---|---|---|---|
| The servers' CPU time, ms | 19.7 | 20.0 | 24.6 | 24.2 |
| Uplink bytes and packets | 16,660 and 102 | 16,920 and 102 | 10,770 and 100 | 10,780 and 100 |
| Downlink bytes and packets | 3,530 and 24 | 3,530 and 24 | 27,210 and 101 | 27,260 and 101 |
| The generator's CPU time without its worlds, ms | 51 | 15 | 63 | 20 |
| The CPU time of one world, ms | 13 | 28 | 13 | 29 |

Allow 0.65 of a core per sector for `full`. For `batched`, allow 0.15 per sector and 0.4 per world, both for 25 intersections; with more sectors,
each takes less. On 14 cores, it played 1,900 intersections in three worlds validly, and lagged with 2,500.

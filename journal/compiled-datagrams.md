# The attempt to halve the CPU time per result

## Problem

Release 0.1.0 took 0.49 ms per result with `compact` and 0.59 with `dense`, and the target was half.
Two thirds of that was overhead around fusion. A skeleton of the overhead, without protocol logic,
had taken 2.1 ms per sector and frame where the server took 10.5.

**The target was missed.** `compact` now takes 0.54 ms, which is 11% more than before, and `dense`
0.58. The changes below gained about 10% for `compact`. The multiple-model filter, calibration, the
earlier close and the datagram transport cost more than that.

## Method

The host was busy, and consecutive runs differed by 30%. So two clusters of 100 intersections ran at
once, with their workers on the same three cores and their phases 28 ms apart. The ratio of their CPU
times still varies by about 3%, so a gain below that is not established. Where a row gives
milliseconds, they are per sector and frame, from a sampled profile whose total is about 20.

## Changes

| Change | Its own gain, by run | Kept |
|---|---|---|
| Compiled loops for `recvmmsg`, AES-CCM, replay checks, sealing grants and `sendmmsg` | 2.4% and -2.2%; 0.3 to 0.7 ms in three profiles | Yes |
| A `timerfd`, and fusing in the wake-up that reads the relay | -0.5% and -0.2%; the median latency fell by 2.4 and 0.8 ms | Yes |
| Build the full status only on a change or a request | -2.1% and 0.8%; 0.3 to 0.4 ms in profiles | Yes |
| Seal and open a peer block in one kernel call | 1.4% and 2.0% | Yes |
| Near timers share a wake-up, and repeated grants leave with the regular ones | Not measured alone | Yes |
| All of the above, with `dense` | 7.4% and 11.0% | |
| The third replica reads its hellos at every other decision | Not measured alone; hellos fell from 0.32 to 0.20 ms | Yes |
| All of the above, with `compact`, in runs whose simulator lagged | 5.3% and 4.1% | |
| Huge pages for the worker's inherited memory | 2.3% and 3.9% | Yes |
| Two sectors share a phase and an owner, and one packet burst (`experiments/shared_owner.patch`) | 3.1%, for 6 ms of median latency | No |
| The same with four sectors | 7.0%, for 15 ms, in a run in which both clusters were late | No |
| Higher trim and mmap thresholds for malloc | 0.2% and 2.7%; there were only 7 page faults per frame | No |
| Wait 0.2 ms for the rest of a burst that arrives packet by packet, emulated on loopback | 1.0% and -3.9% | No |
| Compile fusion with more unrolling, or without negative indices | None: 2.8 and 2.9 ms against 2.6 | No |
| Send only tokens with a confidence of 0.35 instead of 0.15 | 6 to 14% fewer bytes; no loss on the standard world, but 0.05 to 0.56 points with field sensors | No |

Huge pages take 0.13 s at a worker's start, and its 110 MB of them are no longer shared with the
other workers. One vote log per worker was not built: votes of different sectors coincide only if the
sectors share an owner, which lost above.

## Roofline

Milliseconds per sector and frame over three replicas, `compact`, on the busy host and with the
stage timers. An idle machine takes 13.5 without them, so half of 0.1.0 corresponds to about 8 here.

| Part | Measured | Floor | Basis of the floor |
|---|---|---|---|
| Dequantize, fuse, pack and plan | 5.9 | 3.4 | Fusion in a loop; the other two kernels in virtual time |
| Two durable votes, history and reads | 1.8 | 0.8 | Their write and sync calls in `perf` |
| Results to 75 streams | 2.0 | 1.1 | 15 us per TCP send |
| Datagrams of poles and peers | 3.7 | 1.3 | Their system calls |
| Register and decisions | 1.6 | | Interpreted |
| Event loop, scheduler and the simulator's rereads | 3.3 | | Eight wake-ups; interpreted |

The floors alone add up to 6.6. Halving therefore needs less work, such as fewer tokens, fewer
publishing replicas or fewer streams, rather than a faster way to do the same work.

## Wrong guesses

- **The cost is per datagram.** It is mostly per first call. `python -m experiments.cold_caches` runs
  the same code in 60 us when repeated, in 125 us after a pause of 1 ms, and in 270 us after 30 ms. A
  busy wait has the same effect as a sleep, so probably other tenants evict the caches. A compiled loop
  removes the cheap, warm iterations, and its own first call is cold too.
- **A second sector in one wake-up is nearly free.** In a loop it costs a quarter. In the worker it
  cost over half, because publishing or fusing runs between the two, and the votes finish separately.
- **Huge pages gain nothing.** [An earlier trial](worker-runtime.md) said so. Four of four paired runs
  now gained 2 to 5%.

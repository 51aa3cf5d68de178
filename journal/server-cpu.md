# Server CPU per result

## Problem

The target is 0.6 ms per result over three replicas: 15 ms per frame of a 25-intersection sector.
The first real Bolinas run took 48 ms, although the same stages were several times faster in loops.

`benchmarks/server_stages.py` showed why. Each wake-up starts on cold caches: authenticating a
datagram took 24 us, and an empty poll 30 us. The cost follows the number of wake-ups and of
distinct Python calls, not the number of bytes.

All figures are from 12 cores of a 32-core AMD EPYC VM whose other cores were busy, with a CPython
3.11 built without profile-guided optimization. The same commit varied from 1.2 to 1.9 ms per result
within a minute as steal time came and went, so only larger differences mean anything. The timers
add an estimated 1 to 2 ms per frame.

## Stages

Milliseconds per sector and frame, `compact`, with calls in brackets. The floor is the unavoidable
work at the rates measured in warm loops: 5 us to receive a datagram and 7.4 to send one, 1.2 us for
AES-GCM, 0.21 ms to render a sector; and estimates of 15 us per TCP send and 0.25 ms per fsync.

| Stage | First run | At `baseline` | Floor |
|---|---|---|---|
| Receive 120 datagrams | 1.6 (50) | 0.9 (7) | 0.6 |
| Decrypt, check grants, relay, close rule | 4.6 (55) | 2.0 (11) | 0.15 |
| Dequantize, fuse, pack the outcome | 9.4 | 7.1 | see the fusion entries |
| Observe, plan, pack the plan | 5.0 | 1.4 | |
| Seal and send grants | 4.9 (300 datagrams) | 1.4 (100) | 0.9 |
| Register, apply the decision | 3.6 (25) | 2.7 (13) | |
| Send to peers | 2.2 (17) | 0.9 (7) | 0.1 |
| Disk threads | 3.8 | 1.9 | 0.5 |
| Render JSON three times | 1.7 | 1.0 | 0.6 |
| Send 75 events | 1.6 | 1.4 | 1.1 |
| Dispatch, timers, event loop, TLS receive | 9.6 (78) | 4.8 (19) | |
| Total | 48.0 | 25.6 | |

That was 1.02 ms per result, or 0.94 without timers on an idle machine, which missed the target. What
remained was fusion, and 19 wake-ups that each cost about 0.25 ms before doing any work.
[The second round](#the-second-round) halved it.

## Changes to the runtime

The changes to batching, grants, plans and the register have their own entries.

| Change | Gain by itself | Kept |
|---|---|---|
| Read UDP only before a timer, with `SO_TIMESTAMP` for arrival times, instead of every 4 ms | 60 reads per frame to 11; the three affected stages from 9.8 to 7.4 ms, in a run where the others were 9% slower | Yes |
| Rearm the timer when a deadline moves later | Not measured alone | Yes |
| `recvmmsg` through `ctypes` | 40 datagrams: 219 us, against 255 with `recvmsg` | No |
| `sendmmsg` through `ctypes` | 100 datagrams: 776 us, against 743 with `sendto`; the network stack is the cost, not the call | No |
| Pin each worker to a core, 10 of 12 cores busy | Takeovers from 14-19% of frames to 2-4%, mean latency from 230 to 175 ms, CPU -14% | Yes |
| The same with 4 of 12 cores busy | None | |
| Huge pages for the heap | None: 1.31 ms before, 1.37-1.43 after | No |
| A fresh malloc arena, because `perf` gave the allocators 7% | None: 25.6 ms without, 26.6 with | No |
| Compress each event with Zstandard | 5.2 to 1.6 kB, but 457 us per sector and replica | No |
| Binary stream of the stored rows | 5.2 to 0.9 kB, and 37 us instead of 208; no measurable gain on loopback | As an option |

Pinning helps because a loopback wake-up places the woken process on the waker's core. It is
automatic only on a server with as many cores as workers: nodes that share a machine would all
choose the same cores.

## Separate machines

Three 2-core VMs with an MTU of 1,500 and a user-space tunnel, at about 24 us per packet. With JSON,
half of Bolinas took 55-65% of each machine, events were about two thirds of the bytes sent, and the
full load collapsed with 14-24% overload abstains. This is what the binary stream is for: a result
takes one packet instead of four or five. With it, and with smaller plans in the same step, all
80,000 outcomes arrived with 52 abstains, at 2.4 ms per result. One load machine saw 0.3% of its
results late. The other saw 15% and a median 80 ms higher, probably from its clock, which the
simulator did not yet correct.

## The second round

`perf` on the workers gave 39% to the interpreter, 8% to libc and 5% to NumPy, against 18% for our
kernels and 17% for Linux. So we removed Python calls, wake-ups and packets, and vectorized fusion.
Each entry below has its changes' own gains. The two columns were measured hours apart, with timers.

| ms per sector and frame, `compact` | Before | After | Floor | Entry |
|---|---|---|---|---|
| Receive, decrypt, check, relay | 2.9 | 1.9 | 0.7 | [Link](link-roofline.md) |
| Seal and send grants | 1.4 | 0.7 | 0.2 | [Link](link-roofline.md) |
| Dequantize and fuse | 5.7 | 2.7 | 0.8 | [Fusion](fusion-cpu.md) |
| Assemble, pack, plan | 2.9 | 1.1 | | [Planner](planner-cpu.md) |
| Register, peer sends, disk | 5.5 | 3.5 | 0.7 | [Register](register-cpu.md) |
| Render and send 75 results | 2.5 | 1.9 | 1.1 | [Runtime](worker-runtime.md) |
| Loop, timers, TLS receive, status | 4.8 | 4.0 | | [Runtime](worker-runtime.md), [phases](phases.md) |
| Total | 25.6 | 15.7 | | |

Without timers the total is about 12 ms, against 3.5 for the floors that we could state. No stage
dominates the gap any more; it is interpreted code on cold caches. Two alternating comparisons before
the documented one, on other VMs and slightly earlier commits, gave 0.45 and 0.53 ms per result against
0.83 and 1.02 for `baseline`.

### Wrong guesses

- **One log per worker is the next step.** The disk's cost was the append and the thread hand-off, not
  the number of files, and two sectors' votes would rarely have shared a write.
- **Fusion's profile is flat, so it is finished.** It was flat because all of it was scalar.
- **Fewer tokens are nearly free.** Every cut with `compact` lowered the score a little, so none was made.
- **A newer interpreter would close much of the gap.** An optimized CPython 3.14 gave 1.12 ms per result
  against 1.18 for the unoptimized 3.11, in one simultaneous pair. That is within the noise.

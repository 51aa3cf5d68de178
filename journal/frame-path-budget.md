# Where a frame's CPU time goes, and what could halve it

## Problem

A result should take half the CPU time of 0.3.0. A skeleton with real sockets, ciphers and two durable votes takes
0.07 to 0.10 ms per result for what takes the server about 0.28, so the runtime looked like the place to start. It is not:
the changes below gained about 2% together, with ratios of 0.963, 0.995 and 0.985. This entry records why, and what would gain more.

All figures are for `compact` at 20 Mbit/s, 100 intersections on three nodes of one worker, TLS, and a stream per
intersection from two replicas. The host was a busy 32-core Xeon VM with CPython 3.11 built without profile-guided
optimization, on which a sector-frame took 17.5 to 20 ms, or 0.70 to 0.80 ms per result. While
the VM was half idle, a result took 0.58 to 0.62 ms.

## Method

Successive runs differed by 20% as the host's load changed, and the VM has no instruction counters.
`benchmarks/server_cpu.py` therefore plays two versions at the same time on the same six cores. Equal versions gave
ratios of 0.991, 1.016 and 1.008, and a planted 1.8 ms per sector-frame gave 1.09, 1.12 and 1.12. Three versions at once
were too many: the nodes fell to economy plans, which lowers their CPU time. Check the uplink bytes of any comparison.

## The budget

`benchmarks/server_stages.py`, one run, over three replicas. Its timers add about 1 ms. The kernels' share comes from
another run that timed every call of a kernel, scaled to this total; it includes the system calls that kernels make.

| Stage | ms per sector-frame | In kernels | Grows with |
|---|---|---|---|
| Fuse and calibrate | 3.9 | 3.8 | Objects |
| Calibration's searches, in a run's first 30 s | 0.5 | 0.1 | |
| Parse and decode uploads | 0.7 | 0.6 | Tokens |
| Evidence, coverage, packing | 1.6 | 0.9 | Both frames and intersections |
| Close, plan, propose | 0.7 | 0.2 | Frames |
| Receive, authenticate and relay uploads; hellos | 1.2 | 0.7 | Datagrams |
| Seal and send grants | 0.4 | 0.3 | Datagrams |
| Register, apply the decision | 1.6 | 0 | Frames |
| Send to and receive from peers | 1.5 | 0.3 | Frames |
| Start and poll votes; disk threads | 1.5 | 0 | Frames |
| Dispatch, scheduler, trace, checks, status | 1.8 | 0 | Frames |
| Decode the outcome twice, send 50 messages | 1.7 | 0.3 | Streams |
| Event loop, and 0.5 rereads | 1.2 | 0.1 | Frames, requests |
| Total | 18.3 | 7.3 | |

`perf` gives the interpreter 38%, compiled kernels 30%, Linux 10%, libc 6%, NumPy 5% and OpenSSL 4%. A sector-frame
executes 74,000 bytecodes in 2,340 calls. They are spread over more than 60 modules, none with over 6%, and most run once
per frame, at about 90 ns each. So there is no hot spot to compile; [cold-interpreter.md](cold-interpreter.md) explains the rate.

| Wake-up | Per sector-frame | ms each |
|---|---|---|
| The standby reads and relays its uploads | 1 | 1.0 |
| The owner gets the relay, fuses and proposes | 1 | 8.1 |
| The standby gets the proposal; its vote becomes durable | 2 | 0.45 and 0.35 |
| The owner and the standby learn the decision, and publish | 2 | 1.6 to 2.0 |
| The third replica learns it | 1 | 0.5 to 1.0 |
| Calibration steps; heartbeats and late relays by themselves | 0.7 each | 0.9; 0.3 |

The threads took 0.87 ms: 0.22 to submit votes, 0.19 for host records, 0.18 for checkpoints, 0.14 for history, and 0.14
for two that run per worker.

## What was tried

Each ratio is one round against the version without that change.

| Change | Ratio | Kept |
|---|---|---|
| One thread writes the host records of a worker, in one batch | 0.975, 0.981, 0.994 | Yes |
| Inputs skip the loops over effects that they lack, an idle transport is not polled, and steal time is parsed by one regular expression | 0.991, 0.989; a third round was invalid | Yes. It is at the limit of what the benchmark resolves. |
| One packed stream per sector instead of 25 streams | 0.917, 0.960, 0.899 | It is the subscriber's choice |
| Sectors of 50 intersections, with twice the budget | 0.821, 0.854, 0.808, 0.780, for 3 to 5 ms of median latency. Two more rounds were invalid. | It is the site's choice |
| mimalloc instead of glibc's allocator | 1.007, 1.011 | No |
| Write TLS records to the socket without uvloop | 20.1 instead of 22.9 µs per message in a microbenchmark, which would be under 1% | No |

Publishing is the largest item outside fusion, and we expected its Python and uvloop layers to be half of it. They are not. A message costs
one TCP send and one `SSL_write`, so only fewer messages help.

The client, and with it every adapter, already shares one stream per sector and replica. Packed streams stay optional:
they save only the two decodings of 0.2 ms and some bytes, and would give each adapter Numba, a kernel cache and a slower start.

Not built:

| Idea | Bound | Reason |
|---|---|---|
| A compiled loop submits the votes, without the GIL | 1.3% | It is the thread's whole time. The thread must stay, because `io_submit` blocks on a frozen file system. |
| A compiled peer transport | 4 to 5% | It is the transport's time outside kernels and system calls. |
| HTTP, status and rereads in another process | 0 | It moves about 4% off the loop, but saves none. It matters for latency on a saturated worker. |
| Fewer packets between servers | About 1.4 per result, estimated from the blocks' sizes | Uploads are 4.1 per result, grants 1.0, and results with their ACKs 4. |
| The upload mask as one ECB call instead of five GCM calls | 1% | Fewer uploads will halve it. |

## A design that reaches half

Sectors of 50 took about 18% less per result. That fits **6.7 ms per frame plus 0.45 ms per intersection**, and roughly agrees
with the rows of the budget that grow with frames. Neither term alone can yield half. The following are estimates from that fit.

| Step | Fixed, ms per 25 intersections | The rest | Share of today |
|---|---|---|---|
| Today | 6.7 | 11.3 | 100% |
| Fusion's kernels take half | 6.7 | 9.4 | 89% |
| The planner grants half the uploads and tokens | 6.7 | 8.5 | 84% |
| One register and one pipeline for two radio sectors | 3.4 | 8.5 | 66% |
| The same for four | 1.7 | 8.5 | 57% |
| Subscribers share streams | 1.7 | 7.2 | 49% |

Half of the uploads proved to cost too much accuracy ([less-work-per-result.md](less-work-per-result.md)), so add five
points to that row and those after it.

- **Batch the frame across sectors; do not compile it.** One register, one pipeline and one outcome for several radio sectors
  divide all 74,000 bytecodes at once, and touch no safety rule. The planner, the grant ledger and the budget check then work per radio
  sector. Merely sharing wake-ups gained 5%, because each sector still runs its own code.
- **Its price is latency.** The owner's 8 ms per sector are serial, and one sector's delay spike holds the whole frame. Earlier runs
  put that at 5 ms of median latency for two sectors and 20 ms for four. Two is the safer default; with CPython 3.14, which took
  about 10% less in earlier runs, two sectors and shared streams come to about 53%.
- **Compiling instead has a lower bound of the same size, at far more risk.** The fixed 6.7 ms could fall to the skeleton's 2 ms only
  if the register, the transport, the driver and the pipeline's glue were all kernels. Without the register, the bound is about 3.6 ms.

Measure any of it on a worker near capacity and with a node down too. There the third replica's work and the per-worker threads vanish,
and the per-frame costs of the other two remain.

## Where it stands

| Run, on a busy Xeon VM | Result |
|---|---|
| `bolinas`, alternating with 0.3.0, from the nodes' own CPU times | 0.60, 0.61 and 0.58 ms per result, against 0.58, 0.56 and 0.55 |
| 1,000 intersections on ten nodes, batched generator | Valid, nothing late or shed, 0.67 ms per result |
| Field world on three single cores, a node killed, one run each | 300: nothing late, 25 `overload` abstains. 450: 175 late, 8.5% shed. |
| The same with 60% of one node's CPU time taken | 300: nothing late, 25 abstains. 200: nothing late, and 300, 0 and 0 abstains. |

We did not record when those abstains came. At 200, 0.3.0 had 351 in one run, all in its first 2.3 s, and none in an invalid one.

## Release 0.4.0

`595a961e` alternated with 0.3.0 on a 32-core AMD EPYC VM that ran nothing else, with seeds 71401 to 71403. Three runs played at a time, on 12, 12 and 8 cores, and both releases shared their streams.
The CPU time is that of the nodes' process groups during 15 s. All 36 runs were valid, and none had a late result. The VM's cores waited 23 s for the host in the first round of 0.3.0, and under 2 s in the others.

| ms per result | 0.3.0 | 0.4.0 | Ratio | Median latency, ms |
|---|---|---|---|---|
| `compact` | 0.662, 0.588, 0.523 | 0.437, 0.402, 0.404 | 0.66, 0.68, 0.77 | 50-54, then 54-55 |
| `compact`, TLS | 0.583, 0.557, 0.502 | 0.414, 0.388, 0.409 | 0.71, 0.70, 0.81 | 50-52, then 53-55 |
| `dense` | 0.681, 0.604, 0.554 | 0.473, 0.430, 0.430 | 0.69, 0.71, 0.78 | 77-81, then 84-86 |
| `dense`, TLS | 0.603, 0.583, 0.519 | 0.437, 0.416, 0.429 | 0.72, 0.71, 0.83 | 76-78, then 84-85 |
| `detections`, TLS, 100 intersections | 0.690, 0.627, 0.566 | 0.561, 0.538, 0.567 | 0.81, 0.86, 1.00 | 49-55, then 61-64 |
| Every pole cut, TLS | 0.674, 0.650, 0.632 | 0.181, 0.184, 0.203 | 0.27, 0.28, 0.32 | 128-129 |

**Half is missed.** The runs without TLS came first in each round, beside the loading of the recording, which is probably why they are no cheaper. An idle sector takes 0.44 to 0.50 of a working one.
On the simulated detections, accuracy fell from 81 to 70; that recording has no headings or sizes, and much clutter. We did not find the cause.

| Change | Its own gain |
|---|---|
| [Shards](shards.md) of two sectors | 0.564 to 0.433 ms per result. Upgraded sites do not get it. |
| [Huge pages, ciphers and the like](per-result-work.md), and [cheaper fusion](fusion-cpu.md) | See those entries |
| [A prepared standby](first-takeover.md) | 10 to 20 ms of a first takeover, and nothing per result |
| [Announcements with the balancer's reports, and smaller snapshots](packets.md) | Under 1% each, estimated from their counts |
| Packed streams, which are an option | About 3%, from the profile below |

The last three leave the ratio where it was before them, at 0.64 to 0.77, within the spread of the rounds.

### The remaining distance

A signal handler sampled the workers' Python stacks every 250 µs of their CPU time, with TLS and two shards of 50 intersections on a busy Xeon VM. The shares are scaled to 0.40 ms.
`py-spy --gil` had given fusion 4%, because kernels release the GIL. The limits are those of [per-result-work.md](per-result-work.md) and [where-the-time-goes.md](where-the-time-goes.md).

| Part | Share | ms per result | Limit |
|---|--:|--:|--:|
| Fusion and calibration | 28% | 0.11 | 0.08, a target |
| Decoding, coverage, packing and the plan | 14% | 0.055 | 0.02 |
| Reading and authenticating uploads; grants | 12% | 0.05 | 0.02 |
| Peer transport | 9% | 0.035 | 0.012 |
| Publishing | 6% | 0.025 | 0.01 |
| The register, votes, decisions, timers and checks | 22% | 0.09 | 0.01 |
| The subscribers' rereads, and the event loop | 9% | 0.035 | |
| Total | 100% | 0.40 | 0.15 |

That is 2.7 times the limit. Outside fusion and the decoder, no line has over 2%. A site of one intersection takes 18 to 20 ms per frame on that VM, so over a third of a shard's cost is fixed:
about a dozen wake-ups with [cold caches](cold-interpreter.md). Only larger shards divide that. Shards of three take 6 to 15% less, and were rejected for their late first takeover, which
should be measured again now that a standby is prepared.

# The cost of a frame's wake-ups

## Problem

The work that grows with frames, not results, should take half of its time: the register, votes, timers, traces, checks, threads and the peer transport.
**That was missed.** The changes below gain about 3% of a server's CPU time, which is under a tenth of this part. The rest is spread over wake-ups that the protocol needs.

All figures are from a 32-core AMD EPYC VM with a load average of 20 to 70, on four of its cores, with `compact`, shards of 50 intersections and votes on ext4.
On a tmpfs, votes take the thread instead of `io_submit`, so measure on a disk.

## The budget at 3e5e9179

One run each of `benchmarks/server_stages.py`, with 100 intersections and TLS, took 0.413 ms per result, against 0.589 for 8723e83.
A signal handler then sampled the workers' stacks every 400 µs of their CPU time, which raised the total to 24 ms per frame of a shard.

| Part | ms per frame, over three replicas | Of which system calls and kernels |
|---|--:|--:|
| Peer transport, 7 blocks | 2.4 | 1.2 |
| Register | 1.7 | |
| Driver, scheduler and the sector's dispatch | 1.2 | 0.1 |
| Threads: submitting votes, history, run and host records, huge pages | 1.2 | Most |
| The event loop and its sleeps | 0.9 | Most |
| Starting and polling votes | 0.6 | 0.3 |
| Load meter and trace | 0.6 | 0.3 |
| Checks, status and the balancer | 0.3 | |
| Total | 8.9, or 37% | About 3.5 |

Scaled to the unsampled run, that is 0.15 ms per result. **The limit of this design is about 0.05**: the calls for seven blocks, two durable writes and eight sleeps, without any interpreted code.
No line has more than 2.3% of the server's time, and that one is `sendmsg`.

`python -m benchmarks.wake_ups` lists the same time by wake-up. These are from its prototype, with 200 intersections on six workers.

| Wake-up | Per frame | µs each |
|---|--:|--:|
| The standby reads and relays its uploads | 1.16 | 880 |
| The owner gets the relay, fuses and proposes | 1 | 7,900 |
| The standby gets the `Accept`; its vote is durable | 1.05; 1.15 | 530; 470 |
| The owner gets that vote; its own is durable, and it publishes | 1.1; 1 | 490; 1,660 |
| The standby and the third member learn the value | 1 each | 1,200 to 1,300 |
| Further relays, during radio spikes | 0.76 | 290 |
| Heartbeats by themselves | 0.51 | 340 |
| The balancer's reports and announcements by themselves | 0.29 | 270 |

The rule of two proofs needs the first eight, since the owner may write only after a peer has accepted. A `Receipt` reorders them, and removes none.
A wake-up that does nothing still takes 270 µs. Its first use of each of the interpreter's facilities, such as `range` or a slice, takes 3 to 9 µs, and [later uses almost nothing](cold-interpreter.md).

## What was kept

The sampled times are from one run each.

| Change | Its own gain |
|---|---|
| The acceptor bisects to the votes that can overlap a frame. A held vote had made each commit scan up to 100 votes five times. | 10,300 to 4,300 bytecodes per frame in the acceptor and its sets; 240 to 130 µs in the acceptor. 120 schedules replay with identical traces. |
| A prompt frame's trace reuses the load meter's reading of `/proc/stat` | That file's reads fell from about 170 to 140 µs per frame. A frame that takes over 100 ms still gets a fresh one. |
| Reports and repeated announcements wait up to a frame period for another block to their peer | 0.29 wake-ups and blocks per frame became under 0.08, about 100 µs. They arrive up to 100 ms later. |
| A vote extends a new file by 16 votes, not by a sixth of its size | 21 extensions in 100 votes became 6 or fewer. The votes' thread took 202 and 264 instead of 351 and 389 µs per 50 results in seconds 7 to 22 of a run. Nothing later. |
| A huge page is collapsed once. Repeating the call drains every core's page lists. | A pass over 73 pages: 12 to 28 ms became 0.9. In a worker, 100 and 182 instead of 449 and 430 µs per 50 results around one pass, with as many huge pages. |

Together, against the same source without them, with 100 intersections on three workers and without TLS, played at the same time on the same cores, with seeds 81601 to 81605:

| Round | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| Without, ms per result | 0.383 | 0.417 | 0.425 | 0.407 | 0.394 |
| With | 0.373 | 0.428 | 0.414 | 0.386 | 0.379 |
| Ratio | 0.975 | 1.027 | 0.974 | 0.950 | 0.961 |
| Steal time of all 32 cores, s | 0.15 | 0.88 | 1.20 | 0.69 | 0.17 |

All ten runs were valid, and none had a late result. Equal versions differed by up to 6% in such rounds, so the median of 0.974 is barely resolved.
The last two changes gain less after a node's first minute. This part's bytecodes fell from 62,100 to 55,300 per frame, of 86,100 and 79,300 in all, with two intersections.

## What failed

| Idea | Measurement |
|---|---|
| Transport kernels that allocate nothing (`experiments/nonallocating_transport.patch`) | After a sleep of 10 ms, opening a block took 66 instead of 68 µs, and sealing one 65 instead of 70. A block of 16 kB takes only 10 µs more than one of 100 bytes: the dispatch and OpenSSL's first call are the cost. |
| Submit votes from a compiled loop, without the GIL | Not built. `perf` puts 70 to 85% of that thread in Linux, so it would save under 0.4%. On a pinned, half-loaded worker, a write waits 0.1 ms for the thread in the median, 1.3 ms at p90 and 5 ms at p99. |
| A connected socket per peer | Not built. A cold `send` took 54 to 67 µs against 81 to 91 for `sendmsg`, which is 0.8% in all, but needs other source ports. |
| Move the system calls into the transport's kernels | Not built. The cold calls bound it at about 2%, and the transport could no longer run in virtual time or behind injected faults. |
| The third member learns several frames at a time | Not built. Subscribers follow the first two members whatever their roles, so it often publishes, and then its wake-up is needed. |
| Read the steal time less often on a lightly loaded worker | Not built. It would save 0.5%, but a burst would reach the load controller late, and all at once. |

## Wrong guesses

- **Bytecodes measure this part.** The vote scans were 7% of all bytecodes and under 1% of the time, since a loop is warm after its first pass. Count wake-ups and distinct calls.
- **Threads cost their hand-offs.** The two with avoidable time were making needless system calls.

## What stands in the way

- **Ten or eleven cold wake-ups per frame**, of which eight are needed. Only a larger shard divides them.
- **About 1.2 ms per 50 results is per worker or node** with six workers for 200 intersections: the load meter, checks, run and host records, polls and the supervisor. Each is under 0.4 ms, and most have an interval on which a promise or the load controller depends.
- **With a node down**, two workers with 300 intersections had 10 wake-ups per frame. Below 50% utilization, the early probes add 1.3 empty blocks and their timers, about 3% of the survivors' time.
- **Scrubbing is missing from short runs.** A frame takes 17 to 21 µs from a cold page cache, so a long history adds about 0.007 ms per result, at idle priority.

# CPU time of the register and its disk

## Problem

With real processes, the register took 1.5 ms per sector and frame over three replicas, and the disk
threads 2.5 to 3.1 ms. The whole server may take 15 ms, and we aimed at 1.8 ms for this part.

## The floor

A decision needs two durable writes. `python -m experiments.vote_writes DIRECTORY` writes 16 KB
after 10 ms of idleness, on a 32-core AMD EPYC VM with a virtio disk and ext4 without a journal.

| One write | CPU of the caller | Wall time |
|---|---|---|
| None: sleep and wake up | 77 us | |
| Append, `fdatasync` | 447 us | 1.30 ms |
| Overwrite, `fdatasync` | 331 us | 0.87 ms |
| Overwrite with `O_DSYNC` (chosen) | 320 us | 0.87 ms |
| The same with `O_DIRECT` | 292 us | 0.79 ms |
| The same through `io_submit` | 269 us | 3.21 ms |

The floor for two votes is thus about 0.6 ms. `perf` puts a quarter of it in the exit to the
hypervisor, and over a quarter in writing the inode. We did not measure a file system with a
journal, where an append also waits for a journal commit and the gain should be larger.

## Changes

`python benchmarks/server_stages.py --set site.intersections=100 --set cluster.workers_per_node=1`,
with the versions taking turns and the rest of the server unchanged. Milliseconds per sector and
frame, two runs each. Each row adds to the rows above.

| Change | Register | Disk threads | Inputs |
|---|---|---|---|
| Start | 1.46, 1.56 | 2.92, 3.08 | 13.5 |
| Overwrite votes in place; hold completions that decide nothing; read history in one call | 1.41, 1.50 | 2.07, 2.29 | 12.9 |
| Shorter path; heartbeats in existing wake-ups; larger flushes and scrubs | 1.07, 0.92 | 2.21, 1.78 | 12.1 |
| Ask the third member after 35 ms instead of 15 | 0.86, 0.92 | 1.54, 1.62 | 9.7 |

- **A held completion.** The owner's own vote completes no quorum before a peer's reply, so the disk
  thread leaves it in a queue that the loop reads before its next input. If that input comes first,
  the thread wakes the loop after all, so a slow disk delays nothing further.
- **The shorter path** went from 516 Python calls and 14,100 bytecodes per frame to 256 and 8,500.
  It caches the next takeover time, scans votes only if one can overlap, and builds its objects in C.
- **Larger flushes** needed heartbeats to list known frames rather than stored ones. Peers can then
  copy from the cache, and no longer start a round for a frame that is merely not flushed.
  The longer interval itself, 3.5 s, was taken back: the [audit](audit.md) found results from 2.6 s
  before a total power failure unreadable with two nodes back, against a documented limit of 2 s.
- **The last row was a bug.** The 15 ms counted from the start of the input that fuses the frame, so
  they had often passed before the reply could arrive. A trace showed three votes in half of all
  frames. The fault schedules read the clock after fusion, so they could not show it.

After the other stages had been optimized, the same code took 0.72 ms
in the register and 1.12 ms in the disk threads, and 0.80 and 1.40 in an earlier run. With one node
dead it took 0.48 and 1.07. That is at or somewhat above the aim, and three times the floor.

## Rejected without building

| Idea | Reason |
|---|---|
| `io_submit` from the event loop (built later, see below) | It would save the thread, at most 0.5 ms by `perf`. But the call can block on the inode update, and the owner's stalled disk would then stop its whole worker. |
| `io_uring` | Container runtimes commonly forbid it, so the thread would remain as a second path, and the only one that fault injection can stall. |
| `O_DIRECT` | 28 us per vote, for aligned buffers and a fallback for file systems without it |
| The owner votes first and sends its vote with the Accept, so that no Commit is needed | The writes become serial. It is also unsafe: the voter could decide after the owner has lost its disk and learned a fence that misses the frame. |
| One log per worker | A write takes under 1 ms, and votes follow fusions on different nodes, so they would rarely share one. A replica's directory could no longer move between workers. |
| Encode votes on the event loop | It would move about 0.25 ms to the busier thread to save an estimated 0.15 ms. |

## Second round: fewer threads and wake-ups

With cold caches, the register took 1.6 ms per sector and frame, durable writes 1.8 and the peer
transport 1.7. The aim for all three was 1.5. Most of that cost is per wake-up of interpreted code,
about 0.4 ms each, and hardly depends on what the wake-up does.

The first round had compared only the calling thread's time. The experiment now counts the process:

| One write of 16 KB | CPU | Wall time |
|---|---|---|
| None: sleep and wake up | 70 us | |
| `O_DSYNC` in a Python thread | 842 us | 1.45 ms |
| `io_uring` through the page cache, which uses a kernel thread | 606 us | 1.30 ms |
| `io_uring` with `O_DIRECT` | 309 us | 0.97 ms |
| `io_submit` with `O_DIRECT` (chosen) | 278 us | 0.93 ms |

With `O_DIRECT`, a kernel worker does the flush. That time is not charged to the process, and we did
not measure it. `io_submit` also works where containers forbid `io_uring`. Beside a writer that
delayed votes by up to 78 ms, the slowest submission took 0.75 ms. This ext4 has no journal, and one
with a journal may block longer, so a submission of over 20 ms returns the votes to the thread for 10 s.

Each gain is from runs of 50 intersections with and without that change, at the same time on a busy
host. The whole server took 15 to 20 ms per sector and frame there.

| Change | Server CPU saved, by run |
|---|---|
| Votes through `io_submit` from the event loop | 6.2, 4.1, 13.9 and 2.1% |
| History is written before each checkpoint instead of every 1.5 s. The manifest lists the votes that hold decided values, which keeps the 2 s limit after a power failure. | 3.0 and 2.2%, measured with the interval alone |
| Scrub 1,024 frames every 16 s instead of up to 256 every 4 s | 6.8 and 8.7%. That overstates it: these runs are shorter than two batches, and a young history had made the old batches smaller and more frequent. |
| No search for lost disks or destroyed members on the fault-free path | Not measured by itself |

In the second run of the first row, the new code had 74 late results and the old code none. The run
left no trace, and none of the other runs in the table had a late result.

The aim was missed. With 100 intersections on a fully loaded host, where the whole server took 18.2 ms,
`benchmarks/server_stages.py` gave 1.35 ms to the register, 0.68 to the disk threads and 2.36 to sending
and receiving. The votes' system calls, about 0.5 ms by the table above, now count for the scheduler.
Those two writes and six datagrams alone take about 1.2 ms in the kernel.

| Idea | Outcome |
|---|---|
| No parity for a block of one packet | Built and taken back. It saves about three packets per frame, but the first loss on a clean link then costs a probe delay and a round trip. |
| The third member learns five frames at a time | Not built. It must wake at least every 250 ms to answer hellos, and would need other timeouts and a signal that it has subscribers. |
| The owner sends its vote with its Accept | Not built. It trades one datagram for a wake-up at the owner, and makes the two writes serial. |
| All sectors of a worker send their heartbeats together | Not built. With four sectors per worker, it would need as many wake-ups as it saves. |

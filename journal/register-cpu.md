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
| `io_submit` from the event loop | It would save the thread, at most 0.5 ms by `perf`. But the call can block on the inode update, and the owner's stalled disk would then stop its whole worker. |
| `io_uring` | Container runtimes commonly forbid it, so the thread would remain as a second path, and the only one that fault injection can stall. |
| `O_DIRECT` | 28 us per vote, for aligned buffers and a fallback for file systems without it |
| The owner votes first and sends its vote with the Accept, so that no Commit is needed | The writes become serial. It is also unsafe: the voter could decide after the owner has lost its disk and learned a fence that misses the frame. |
| One log per worker | A write takes under 1 ms, and votes follow fusions on different nodes, so they would rarely share one. A replica's directory could no longer move between workers. |
| Encode votes on the event loop | It would move about 0.25 ms to the busier thread to save an estimated 0.15 ms. |

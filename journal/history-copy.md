# The cost of a node's return

**Problem.** With `dense` on 2-core VMs, every return of a node made frames late. The node received
5.7 MB in its first 0.7 s, through a tunnel that costs 24 µs a packet at each end.

## What a return did at once

| Work | Before | Now |
|---|---|---|
| History copy | Every sector fetched 128 KiB at a time, each with its own pause | One budget per worker; 256 KiB in all in the first 2 s |
| Missed live frames | Phase 1 for seven frames, each answered by both peers with the outcome and the plan: 14 values per sector after a restart and 10 after a partition | None |
| Fsyncs of the copy | Two per 128 KiB | Two per 512 KiB |
| Index rows converted for one read by a source | Up to 4,096 | 64 at a time |
| Scrubbing | 80 frames of every sector at the start, and then all sectors together | From a random instant 4 to 8 s later |

We suspected only the copy, and believed that it shared the votes' connection. It had its own. Counting
messages by type in the schedule simulator found the second row. Those answers did use the votes'
connection, and were useless: the peers had already streamed the frames. Our first rule skipped a frame if its
predecessor was unknown. The copy can supply the predecessor, which left 5 of the 14; the rule now asks
whether it was learned live.

Fences take one exchange of heartbeats, the vote log is read before the replica talks to anyone, and nothing
is compressed for a copy, so these were left alone.

## Pacing

| Option | Outcome |
|---|---|
| A pause of seven times a batch's duration, per sector | The rate grows with the number of sectors, and the duration does not include the CPU time of the tunnel |
| The same, with the longest pause if the source's timers run late | Reacts only once frames are nearly late, and ignores the receiver |
| A fixed rate per worker | Either too fast for a busy VM or too slow for a day of history |
| Doubling the rate while there is spare time | A source's report is up to 1 s old, so the rate would overshoot fourfold |
| **Adding in proportion to the spare CPU share, and halving above 55%** | Chosen |

The share is that of the worker's cores, because the tunnel and steal time delay frames just as the
worker's own work does. In `test_history_copy.py`, with 35 ms of CPU per MiB and reports that are 1 s old, the
total stays under the 65% at which plans become economical. A slow link or disk uses no CPU, so a message is also charged 1.5 times its duration.

On the VMs, `replace-node` then took over 38 s instead of 19. The new node was 72% busy, so the copy stayed
at its lowest rate. The first guess was that it already owned sectors. It owned none: 35 points were steal
time, and each worker used 21%. A higher lowest rate would also have applied to a returning primary, which
has no margin. Instead, a worker with only standbys, for which no frame waits, may be up to 85% busy.
That gained nothing in the next run, which took about 39 s: the sources were 47 to 59% busy, and now held
the rate down. On 2-core servers at 200 intersections, a move thus takes twice as long as before.

Small messages alone would have multiplied the fsyncs, so several are written together.

## Idle servers

`python benchmarks/history_copy.py`, one worker per node on loopback, including the slow start. One run each.

| Sectors | Per-sector pauses | Budget, 256 KiB writes |
|--:|--:|--:|
| 1 | 2.8 MB/s | 14.4 MB/s |
| 4 | 8.4 MB/s | 16.8 MB/s |
| 8 | 15.6 MB/s | 13.6 MB/s |

Eight sectors were slower than before, because a write's duration counts against the budget. With 512 KiB
writes they reach 18.7 MB/s, against 18.2 for the old code directly afterwards.

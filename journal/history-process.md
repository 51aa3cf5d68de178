# Copying history outside the frame workers

**Problem.** A replaced server copied its history through the workers' event loops, at 15 MB/s per idle
worker and 1 MiB/s per busy one. That is up to 16 days for 10 TB, and a second disk loss in that time is
outside the promises. The scrubber needed over 15 days for 30 days of history.

## Options

Only the last option of each table was built; the others were rejected on paper.

| Where the work runs | Assessment |
|---|---|
| A thread of the worker | Shares the GIL. At a low priority it could be preempted while holding it. |
| One process per node | Limited to one core, and the supervisor would have to route between it and restarting workers |
| **One process per worker, with `SCHED_IDLE`** | Scales with the cores, ends with its worker, and costs 8 to 9 MiB of private memory |

Its resident size is 167 MiB, nearly all shared with the supervisor, so a sum of resident sizes overstates it.

| How peers reach it | Assessment |
|---|---|
| A new port | Every firewall changes, and nodes that share a host may collide |
| The HTTP API | TLS would run on the event loop |
| **A marker byte on the peer port** | The worker passes the socket on before the handshake, once per segment |

Copying files as they are was not possible: each record's checksum is seeded with its node. The source
therefore sends verified entries, which also converts segments of storage format 1 and drops torn records.

## Why it is safe

- The process writes only staged files, whose names contain the replica's random incarnation. It holds
  no lock or port, so one that outlives its worker can neither block a restart nor change history.
- The worker renames the files on the thread that does all other history writes, and refuses if the segment
  has a data file. Two renames are not atomic, so replacing a segment could damage stored frames.
- Frames enter the manifest after the files and the directory are fsynced. With the fsync of staged files
  removed, all six seeds of the power-loss test fail.
- A scrub result is only a hint. The replica's own read decides that a frame is corrupt.
- Opening a replica's files used to rewrite its host record. From a second process, that could have rolled
  the record back, so the history process opens the files without it.

## Measurements

All ran on a shared machine with a load average above 30. docs/internals/storage.md has the copy rates. A copy takes
7.3 to 10.4 ms of CPU time per MB for both ends together, hence the 200 MB/s per core that the pacer assumes
for one end. A scrub takes 1.0 to 2.7 ms per MB.

At 150 intersections on four cores, the simulated poles fell behind in all three runs, so these do not show
whether a copy costs accuracy at peak load. The runs with a segment copy were worse. That should be
repeated on separate servers.

| History to copy | Late results | On-time accuracy |
|---|--:|--:|
| 83 MB, no whole segment | 2.5% | 87.6 |
| 2 GB | 3.5% and 3.6% | 78.5 and 68.6 |

| Twelve sectors with 6,329 segments each | Before | After | Change |
|---|--:|--:|---|
| Start-up | 6,270 ms | 24 ms | Test for three names instead of listing the directory four times |
| Expiry of one segment each | 1,029 ms | 165 ms | One listing at a time |

We had believed that start-up did not depend on the history. A listing releases the GIL for every file,
and twelve disk threads then spend their time passing it around.

A replica first fetched as soon as it had heard one peer, so one corrupt record sent a whole segment to the
slow path. It now waits for 2 s after its start.

## Not done

- No run had separate 8-core servers at peak load, a round trip or a limited link. With one batch in flight, a
  round trip of 10 ms adds 14 ms to each MiB. Eight workers can queue 8 MiB, or 67 ms at 1 Gbit/s; a limit per
  node that follows the heartbeats' queueing delay would remove that risk.
- A segment whose data file exists, but which the manifest lacks, takes the slow path. After the loss of
  both vote files that is all of them, so emptying the directory is faster.
- Simulated link delay and loss do not apply to these connections. Partitions and disk faults do.

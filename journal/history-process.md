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

All ran on a shared machine with a load average above 30. src/polefuse/replication/history/__init__.py has the copy rates. A copy takes
7.3 to 10.4 ms of CPU time per MB for both ends together, hence the 200 MB/s per core that the pacer first assumed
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

## On separate machines

Three 8-core VMs were 10 ms apart. The disk took 780 MB/s in synced writes of 1 MiB. Each row is one run and adds to
the row above. The loads differ, so the gains are only indications.

| Version | Intersections | MB/s | At 1 Gbit/s | Late during the copy |
|---|--:|--:|--:|--:|
| One fetch per worker, with the limit fixed at 48 MB/s per worker | 375 of 1,500 loaded | 95-118 | | 0 |
| Three fetches; the source pauses for 16 times the queueing delay above 2 ms | 1,500 | 87-117 | 81-87 | 469 |
| Above 10 ms; TCP paced at 25 MB/s; the limit is again 200 MB/s times the spare share | 1,125 | 143-148 | 82-91 | 0 |
| TCP paced at 40 MB/s; 600 MB/s times the spare share | 1,125 | 143-163 | 90-94 | 25 |

We had blamed the rate limit, but the first row never reached it: a batch took 75 ms, of which the link was used for a
fraction. In the second row, the tunnel's usual 10 to 15 ms of queueing counted as congestion. That load was also too
high without a copy, with 686 late results when the server was killed. Without poles, the last version reached 176 MB/s.
Only then did we measure the link, and found 190 MB/s, so 200 MB/s could not be shown on these machines.

On loopback and four shared cores, the first version had copied 69 to 182 MB/s without poles, and 18 to 40 with them.

## Not done

- No run had a link above 190 MB/s. At 8 ms of CPU time per MB, a receiver needs 1.6 spare cores for 200 MB/s.
- A segment whose data file exists, but which the manifest lacks, takes the slow path. After the loss of
  both vote files that is all of them, so emptying the directory is faster.
- Simulated link delay and loss do not apply to these connections. Partitions and disk faults do.

# Append-only segments instead of LMDB

**Problem.** A result packs to about 470 bytes and may take 500 on disk. Rereads need p99 under
20 ms with ten million results, and start-up must not grow with history. The preference was for a
library unless a measurement said otherwise.

## Votes and history are separate

A vote holds the plan as well as the outcome. The first real plans were 80 KB against a 12 KB
outcome, so one log for both would take over 3,000 bytes per result. Votes therefore go to a file
that is replaced every 10 s, and history holds each outcome once. History can then be flushed
lazily, because the votes cover it until then.

## Measurements

Ten million results, 25 to a frame, frame sizes within 20% of 11,750 bytes, ten frames per commit.
`python benchmarks/replication.py storage` and `python -m experiments.lmdb_history`, on a disk that
other jobs were using.

| | Segments | LMDB |
|---|---|---|
| Disk per result | 472.1 bytes | 556.1 bytes |
| Write CPU per frame | 61 µs | 76 µs |
| Cold read, p50 / p99 | 0.24 / 0.67 ms | 0.51 / 1.43 ms |
| Cached read, p50 / p99 | 0.09 / 0.15 ms | 0.01 / 0.01 ms |
| CPU per 20 KB vote, four runs | 206 to 583 µs | 269 to 521 µs |

LMDB rounds each value up to whole 4 KB pages, which wastes 2 KB a frame and misses the target.
Storing ten frames per value would fix that, but frames arrive out of order during repair. It also
has no checksums, and it cannot run on the in-memory disk on which the simulator tears writes. For
votes, the two are equal within the noise. We chose segments.

## Details that followed

- **No index in memory.** A frame number gives the segment's name, and a read loads that segment's
  112 KB index. That accounts for the slower cached reads, and is far below the target.
- **The list of stored frames is in the vote file.** Start-up lists no directory: it took 15 KiB and
  under 10 ms with both 100,000 and ten million results. If that list is lost, the history is copied
  again. The first design would have appended all of it a second time, so a copy now skips records
  that are intact.
- **Outages have their own file.** Split by segment, a day's outage would create 422 files.
- **A failed append ends the vote file.** A record after a torn one would be unreadable, and a
  failed fsync leaves the pages in an unknown state. The next write is a checkpoint to a new file.
- **A full disk deletes nothing.** Deleting expired segments would free space, but the watermark
  must be durable first, and that write fails. The operator frees the first bytes.

The vote file was later changed to be overwritten in place: see [register-cpu.md](register-cpu.md).

## Measurements at 8e5d2e8b or earlier, from the manual

### Size and read times

`python benchmarks/replication.py storage` stores ten million synthetic results of 470 bytes on
average, 25 to a frame, on a 32-core AMD EPYC VM with ext4. Read times exclude rendering and HTTP.

| | |
|---|---|
| Disk per result | 472.1 bytes |
| Read of one frame, page cache dropped | p50 0.23 ms, p99 0.43 ms |
| Read of one frame, cached | p50 0.03 ms, p99 0.09 ms |
| Opening the replica | 4 ms, 19 KiB |

`python benchmarks/long_history.py` gives twelve sectors the 6,329 segments of 30 days, with one frame in
each. Opening all twelve takes 24 ms, and deleting an expired segment of each takes 0.2 s.

### Rebuilding a node

An empty 8-core server copied synthetic history from two peers on separate machines,
10 ms away, while the three served 1,125 intersections for 70 s. Eight plain TCP streams carried 190 MB/s between
the same machines when they were idle.

| Link | Copy rate, over periods of 10 s | Share of the link |
|---|---|---|
| Not limited | 143 to 163 MB/s | 75 to 86% |
| Limited to 1 Gbit/s | 90 to 94 MB/s | 72 to 75% |

At 150 MB/s, 10 TB take 19 hours. Accuracy was 98.0. Of 787,500 results, the 25 of one frame were late, by 4 ms.
`python benchmarks/history_copy.py` measures a rebuild on one machine.

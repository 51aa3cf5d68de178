# The archive: exactly once without a lock, and a month in seconds

## Problem

Nothing outlived the retention period. Reading a month of 200 intersections as JSON was extrapolated to 56 h. The
targets are 3 s for that month and 30 s for 13,500 intersections on two cores, and an archiver that may be killed, run twice or
cut off at any moment.

A month of 200 intersections has 5 billion results and 120 billion objects. No file format scans that in 3 s, so counts and
conflicts have to be computed while archiving. Even 15-minute counts are 20 million rows, and 1.4 billion for 13,500.

## Decisions

**A unit is a pure function.** A sector's minute is computed from the saved frames from 30 s before it to 10 s after it.
Results never change, so every process computes the same bytes, and the tests compare whole archives byte for byte. Files are
created only if absent, the coverage file last. There is no cursor, lease or lock; the archive is the state.

- Carrying the open tracks from minute to minute would save the overlap, which is 40% of the analysis. It needs a state file
  per minute, and two archivers that started at different frames would disagree for ever. Rejected.
- Following the live stream would save 10 s of lag, but needs the history path anyway for catching up. One path is enough.
- Every event must then have a frame that depends only on nearby seconds. A vehicle's closest approach to the centre does not if it
  stands there for a minute, so it is searched only in the 6 s before the vehicle leaves.

**Public tables are append-only.** Three ways to get fewer files were considered, none of them built:

| Way | Why not |
|---|---|
| Rewrite a growing file per day | A paused archiver can replace a full day with an old prefix, and Arrow's S3 client has no conditional write. |
| Merge in place, then delete the parts | A reader that globs sees rows twice in between, and until the restart after a kill. Loaders that ingest each new file would count them twice for good. |
| Keep minute files | 35,000 files a day for 200 intersections, at about 0.5 ms each. |

So each level has its own directory, which never has a row twice: `minutes/` (deleted once merged), the quarter hours (the public
tables), and `days/` (copies, and daily totals). A query takes the longest unit that no edge of its bins divides, and `passages` for
the ends of a period that is not aligned.

**On S3, "create if absent" is a look-up and a put.** Two archivers can both put, but the bytes are equal unless frames expired
between their reads, or they differ in version or map.

**A gap needs two replicas.** The error of `history` now says where the gap ends, so the archiver neither parses messages nor
searches. One replica's word is not enough, because it may have an empty disk.

**Arrow reads the files, and DuckDB only sorts.** DuckDB's S3 support is an extension that it downloads at run time, and Arrow verifies
the page checksums and lets the error name the file. Counts are a dense matrix, for which NumPy needs less code than SQL. DuckDB sorts and
formats conflicts, spilling to disk. It is a base dependency (66 MB), because `polefuse up` must show conflicts without set-up, and it is
imported only by that one function.

## Speed and memory

| Change | Before | After |
|---|--:|--:|
| Decoder: several values per load, and one store per field instead of one per byte | 181,000 results/s | 301,000 |
| A month's 15-minute counts as CSV: one `take` of four pieces per line, instead of joining five columns | 16 s on one core | 5 s on two |
| The worst 1,000 conflicts of 13,500 intersections: one threshold for all sectors, not one each | 42 s | 14 s |
| Totals of 13,500: cached labels, and a hash look-up of intersections | 47 s | 30 s |
| Archiver: one analysis thread, not two | 640 MB | 520 MB |
| Arrow on the system allocator, and two readers instead of three | 520 MB | no gain alone |
| A fixed `mmap` threshold of 1 MiB; a single arena gave 493 MB, and no huge pages 461 MB | 530 MB | 435 MB, for 10% more CPU time |

Only decoding reaches 200,000 results/s. A sector's minute of 15,000 results takes 300 ms in all: 60 for episodes, 50 to decode, 46 for Parquet,
21 to sort tracks, and no other step above 20. At 6% of a core for 200 intersections, nothing further was tried.

`export` cannot reach it with its released schema. A result has about 660 values, and Arrow's writer needs 181 ms per 15,000 results with neither
dictionary nor compression (83,000 a second, at 3.8 KB each), and 336 ms with both (0.45 KB). A single intersection is slower still per result, because a
stored outcome holds its whole sector.

## A second attempt at speed

The host was shared, and equal runs differed by a third. These are CPU times for a sector's minute of 15,000 results and 355,000 objects, from successive profiles, so each row is rough.

| Change | Before, ms | After, ms |
|---|--:|--:|
| Reuse freed blocks of up to 32 MiB in one arena, instead of unmapping them | 480 in all | 310 in all |
| Screen all pairs of a frame in a vector loop, instead of one pair over its frames; equal conflicts | 50 | 21 |
| Sort tracks per intersection | 31 | 35: no gain, since the reads miss the cache |
| The same with prefetching | 44 | 30 |

Run at the same time, the old and the new command processed 32,000 and 47,000 results per CPU second from a recording of 190 s, and 24,000 and 33,000 from the benchmark's loop of 100 s, whose IDs recur within a window.
That is a factor of 1.4 to 1.5; the commit's "doubles" came from successive profiles and is wrong. Most of the gain is system time.

**What stands in the way of 200,000,** or 75 ms a minute. Decoding takes 40 to 50 ms for 9.6 million values, because each code's position depends on the previous one. Arrow's writer takes 43 ms for the tracks, and 29 ms with
`BYTE_STREAM_SPLIT` and LZ4, which older readers lack for integers. Those two alone exceed the budget. The HTTP client takes a tenth of the CPU time. The replica only forwards stored bytes, unless a shard has several sectors:
it then decodes and encodes each frame again, which took 26 to 33 µs per result and takes 12 with whole-row copies. A reader of whole shards would avoid that.

`export` spends 65 ms decoding, 125 building columns and 300 to 500 in Arrow's writer, whatever the batch size or the compression. The writer now has its own thread, which cannot raise the rate per core.
Only a Parquet encoder of our own, or a flatter schema, would.

The archiver now starts a thread per 64 sectors. With 540 sectors on three cores, shared with the scripted replicas, it wrote 1,410 of 1,620 sector-minutes before we stopped it after 330 s: 65,000 results a second.
We did not find why three threads gain so little; the interpreter lock and 13,000 extra files with an fsync each are the suspects. Its memory was not measured; the 40 s that each sector keeps are about 10 MB.

| Query change | Before | After |
|---|--:|--:|
| Snappy instead of zstd, for files a quarter to a third larger: one file of totals | 480 µs | 297 µs |
| All conflicts stream into DuckDB's sort | 4.0 s | 2.5 s |
| All counts: three pieces per line, and cheaper bins and cells; CPU time | 7.5 s | 5.2 s, of which 1.1 writes 2.9 GB |
| The same code changes, for totals, on equal files | 12.8 to 13.3 s of CPU time | 12.7 to 13.0 s: no gain |
| Reusing the heap in queries | | No gain |

Totals of 13,500 intersections took 48 to 50 s at a load average of 60 to 90 on 32 cores, so the 30 s are not shown. They open 35,000 files, and only a unit longer than a day would change that.

## The studies page

It is served by a process of its own. A node could have served it, but a month's query takes seconds of CPU time and hundreds of MB, next to deadlines of
250 ms. The archiver could have too, but it may be sharded or dead. The server holds no token: it passes its user's token to a node, whose
answer to `/v1/site` says whether it is valid and which intersections it reads. So the page needs a running node, which the commands do not.

## Measurements at 8e5d2e8b or earlier, from the manual

### Speed

These times are from a shared Intel Xeon VM under other load, with the files in the page cache.

`python -m benchmarks.study_speed queries --intersections N --output DIR` queries 31 days on two cores. **Its archive is generated, not recorded:** each
intersection has 20,000 vehicles a day, 10 conflicts an hour and 10 short outages a day. The ranges are of two or three runs.

| Query | 200 intersections | 13,500 |
|---|--:|--:|
| `counts --bin total` | 0.7–1.1 s | 30–33 s; 48–50 s while the host is overloaded |
| `counts --intersection 77` | 0.5–0.7 s | 1.0 s |
| `conflicts --rank rate`, with or without `--kind` | 0.6–0.7 s | 20–22 s |
| `conflicts --limit 1000` | 0.9–1.0 s | 14–17 s |
| `counts --bin day` | 1.5–2.0 s | not measured |
| All 15-minute counts, 2.9 GB of CSV | 3.0–4.3 s | not measured |
| All conflicts, 300 MB of CSV | 2.5 s | not measured |

The generated month has only merged days. A period that includes today also reads up to 110 files per table and sector.

`python -m benchmarks.study_speed archiver` runs the commands once, against scripted replicas that serve 200 intersections of the field world. Rates are per second of
the command's CPU time, including its start.

| Work | Result |
|---|--:|
| Following the site | 0.07 cores, 444 MB |
| Decoding stored outcomes, alone | 278,000 results/s |
| Catching up, with tracks, counts and conflicts | 30,000 results/s on a busy host, 481 MB |
| The same without its start, from a recording of 190 s instead of 100 s | 47,000 results/s on that host |
| `export all` to Parquet | 19,000 results/s on that host, and 30,000 on a quieter one |
| `export sector:0` to JSON Lines | 61,000 results/s |
| `export` of one intersection's 10 minutes | 3,100 to 3,500 results/s |
| Size of the tracks | 153 MB per intersection and day |

A site of 13,500 intersections has 135,000 results a second. On three cores, which also ran the scripted replicas, one archiver processed 65,000 of them a second,
so such a site needs about three shards of that size. `python -m benchmarks.study_speed large-archiver --intersections 13500` runs this case.

## Whole shards

New York was to run with the archive following, and a replica decoded and encoded each frame again to leave out its shard's other sectors. That took 12 µs per result, or 3% of a worker's time.
The archiver could have split each shard's outcomes itself, but it would have had to learn the sectors of removed intersections. The archive's unit is now the shard instead, which also halves its files.

| Change | Effect |
|---|---|
| `whole_shard=true` | The replica only forwards stored bytes. Totals of 13,500 intersections fell from 30 to 20 s. |
| Requests of 5 s, at different frames for each shard | A replica sends 1 MB at a time, not 13 MB, and not all in the same second. We did not measure the effect on latency. |
| No limit on concurrent readers, and a reader stays with the replica that answered | A dead node costs each shard a timeout a minute. Before, its 3 s held one of two readers per thread, for every sector. |
| The map by shard, each minute, rebuilt only if it has changed | Each process had fetched the whole site's map from one worker every ten minutes, and built its part again. |
| Daily totals of the episodes | Ranking a month of 13,500 takes 6 to 10 s, against 20 to 22 s with sectors and before there were episodes. |

Two things got worse, and we found both only by measuring again. A month's counts read each file twice, because a shard no longer fitted into one group of bins. One pass, a day at a time, took that step from 3.5 to 1.6 s of CPU time.
Following 200 intersections took 596 MB:

| Change | Peak while catching up, MB | CPU time |
|---|--:|--:|
| None | 604 | |
| Free each form of the objects after its last use | 557 | |
| No `mmap` for large blocks; reverted | 550 | Equal |
| Keep the 40 s of overlap as stored bytes, and decode into tables of the final size | 455 | +9% |

On separate machines, six processes on one VM of 8 cores followed 13,500 intersections through the loss of a zone, with a lag of 39 to 67 s and 11 GB. That was before the last row.
A hedged request for the map, cancelled during its TLS handshake, made uvloop log an error there, so that request is no longer hedged.

On the release's source and a busy host, `benchmarks/study_speed.py` gave 497 to 502 MB and 31,000 to 35,000 results a second while catching up, and 492 MB while following. It loops 100 s of outcomes, whose IDs recur within a window.
The table above used 300 s, with which the command caught up at 48,000 results a second.

### What stands in the way of 200,000

The budget for a shard's minute of 30,000 results is 150 ms, and it takes 480:

| Step | ms |
|---|--:|
| Decoding, with the overlap | 144 |
| Arrow's Parquet writer, with the files' fsync | 83 |
| Conflicts | 71 |
| Sorting tracks | 65 |
| Passages | 60 |
| Trajectories, the tracks' columns and the rest | 60 |

No step has a third of the time, and the first two alone exceed the budget. For `export`, 15,000 results have 9.4 million values. Arrow's writer takes 418 ms for them, and 267 ms with neither dictionary nor compression, where the budget is 75.
Decoding takes 60 and building the columns 93. A Parquet encoder of our own could write the stored integers as dictionary indices, and might reach 150,000 a second. We did not build it: it would be a second implementation of a file format that users' tools must read for years.

For the counts' CSV, two pieces per line instead of three took 2.7 s of CPU time against 2.2, since encoding the pairs costs more than the shorter `take` saves.

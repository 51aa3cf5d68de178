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

## The studies page

It is served by a process of its own. A node could have served it, but a month's query takes seconds of CPU time and hundreds of MB, next to deadlines of
250 ms. The archiver could have too, but it may be sharded or dead. The server holds no token: it passes its user's token to a node, whose
answer to `/v1/site` says whether it is valid and which intersections it reads. So the page needs a running node, which the commands do not.

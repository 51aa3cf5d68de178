# Filling an archive's holes without a lock

## Problem

The archive assumed that a unit is a pure function of its frames, so that the first file wins and never changes. Five bugs showed
that it is not. Frames read as lost and return after `import-volume` or a restore. A volume is swapped under the archiver.
A kill leaves files of one attempt beside those of the next. The reverse happens too: after a restore, the archive has frames that the
nodes have lost, so "write the minute again" would destroy the only copy. Two archivers may run, and either may be paused at any step.

## Options

Only the last one was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Split a quarter hour into minutes, delete it, and archive as usual | The other archiver deletes those minutes as merged, just before the quarter hour goes. |
| Add supplement files, and change none | `coverage` would have two states for one frame, and every reader, DuckDB too, would have to resolve them. |
| Checksums of a unit's files in its coverage file | It detects a mixed unit, but cannot repair it once the frames have expired. |
| Merge each file by frame, with compare-and-swap | Chosen |

## Design

A write owns the frames of which it has outcomes. In each file it replaces the rows of those frames, and keeps all others, so the set of
archived frames only grows, in any order of writers. Coverage is written last and read first. A unit to which a write would add no frame
is not touched, so an archive without gaps keeps its bytes. The swap is `If-Match` on S3, and a comparison and a rename under `flock` in a directory.

A hole is filled by analysing its minutes as usual, and merging each into its quarter hour if that is complete. The day is only a copy, so it is deleted and merged again.
`counts` and the days cannot be merged by frame. Their writer reads the file to replace before it reads the sources, so the swap fails if newer rows have arrived.

## What failed

The first version wrote a filled minute as a minute, for compaction to merge, and checked `counts` and days after writing them. It passed all tests and reproductions.
A throwaway fuzzer then ran three writers with different gaps, random pauses and kills on one archive, and compared the result after a last undisturbed pass.

| Version | Wrong archives |
|---|--:|
| First | 6 of 200 |
| Current | 0 of 600 |

In five, a day kept older rows, since the check after the write had been killed. In one, passages were missing; the likely cause is a minute that was deleted as merged and written again between two reads of its files.

## The search

The search lists the files of the frames that the nodes retain, and reads the coverage that it has not yet seen to be full. It runs at the start, every 5 minutes, and when
the minute before a written one has disappeared. It asks the nodes for one frame per gap or minute.

## Limits

- A filled minute uses the current map.
- The search verifies minutes and coverage files. It does not read tracks, or the other files of merged units.

## Reproductions

The scripts describe 01a55688. Their copies say `shard` for `sector` in paths, in `shard_resumed` and in `compact_shard`, and that of
`formats/s3-query-during-compaction` also writes an empty `episodes` table. All 13 showed their bug at 36e8ef54.

All 13 hold now. On real nodes, a minute that a restore had lost went from 2 cars at a share of 0.30 to 6 at 1 after `import-volume` and a restart of the archiver.
`archive/fault_soak.py` (seed 11, 6 minutes, 35 archiver faults, 166 power losses) found all 19,817 objects in each of its three archives.
Three queries of a generated month of 1,000 intersections took the same CPU time as at 36e8ef54, within the noise of three alternating runs. The archiver's own speed was not measured again.

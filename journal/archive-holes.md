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

A hole is filled by writing its minutes as usual. Compaction merges minutes into a quarter hour even if that is complete, and deletes the day's
copy, which is merged again. The writer of a day and the writer of a quarter hour each check for the other afterwards.

The search lists the files of the frames that the nodes retain, and reads the coverage that it has not yet seen to be full. It runs at the start, every 5 minutes, and when
the minute before a written one has disappeared. It asks the nodes for one frame per gap or minute.

## Limits

- A neighbouring minute without a gap is not analysed again, so a road user who passed within seconds of a filled gap's edge can stay uncounted.
- A filled minute uses the current map.
- `counts` and the days are replaced whole, not merged. An archiver that is paused between merging `passages` and writing `counts`, while another fills more
  of the same quarter hour, could write older counts. `write_unit` therefore compares them with `passages` again before it writes coverage.
- The search verifies minutes and coverage files. It does not read tracks, or the other files of merged units.

## Reproductions

The scripts describe 01a55688. Their copies say `shard` for `sector` in paths, in `shard_resumed` and in `compact_shard`, and that of
`formats/s3-query-during-compaction` also writes an empty `episodes` table. All 13 showed their bug at 36e8ef54.

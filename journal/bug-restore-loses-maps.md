# A restore from an old site file lost the later maps

**Found by** a model that reviewed [the merge of the epochs](restore-from-data.md).

**Symptom.** The manual's remedy for an old site directory deletes the nodes' `configuration.json`. The restore then recovered a later sector without its map, and put every other sector back to the old file's map. The files were still in `maps/`.

**Cause.** Only the configuration said which file is in use. An epoch does not name its map.

**Fix.** A node writes `maps/index` once it holds all maps of a revision, and a backup does the same. Only a higher revision replaces it, so a start with the old site file does not.
The restore takes a sector's map from it if the index is later than the site file, or if the file lacks the sector, and says so.
A backup of an earlier release has no index, but gets one at the first start, which the manual puts before the deletion.

| Rejected | Why |
|---|---|
| Name the map in the epoch | Each save in the editor would need an epoch, which waits for a member that is down. |
| Take the newest file that has the sector's intersections | A save that failed, or a map that was reverted or removed, would take effect. |

**Cost.** One small file per revision on sites that have maps.

**Tests.** `test_restore_takes_retention_sectors_and_members_from_the_data`, on real processes, and `test_maps_come_from_the_later_revision_or_the_only_one`.

[A node change before the restore](bug-node-change-hides-later-settings.md) defeated this at first.

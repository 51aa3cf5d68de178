# An unavailable map stops the archive (A2)

**Found by** a model that reviewed the code. At 36e8ef54 it stopped only that shard, and only after a restart.

**Cause.** A shard did not start without its map.

**Fix.** The archive keeps each shard's last map in `maps/`. If there is none either, and the shard has been deciding frames for 30 s, it is archived without one, and ArchiveMapUnusable fires.

**Test.** `test_map_that_is_not_served_is_taken_from_the_archive` and `test_map_that_was_never_served_stops_nothing_and_is_reported` in `tests/archive/test_follower.py`.

**Cost.** One more file per shard.

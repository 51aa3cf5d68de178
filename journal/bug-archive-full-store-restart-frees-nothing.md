# A shorter track retention frees nothing on a full store

**Found by** a tester model, with `archive/full-store-restart-frees-nothing`. After any site change, the restarted archiver failed on a new `intersections` file, and deleted nothing.

**Cause.** It wrote that file before it deleted tracks.

**Fix.** Deleting old tracks is the first step of each shard, and needs neither a write nor a node's map or history.

**Test.** `test_full_store_frees_old_tracks_before_it_writes` in `tests/archive/test_follower.py`.

**Cost.** None.

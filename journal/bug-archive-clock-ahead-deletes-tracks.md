# One start with clocks ahead deletes tracks and stops the archive (A1)

**Found by** a tester model, with `archive/clock-ahead-deletes-tracks`. Today's tracks were deleted. After the documented restore nothing was archived, with a lag of -259,120 s.

**Cause.** Tracks expired by frame number, also across lost frames. The archiver resumed after its last unit, which was in the future.

**Fix.** Tracks expire by archived frames. Units after the shard's current frame move to `superseded/`, or are deleted if they have only gaps. That frame is read after the listing, so a paused archiver cannot move another one's new units. The lost frames of the current quarter hour are filled as in archive-holes.md.

**Test.** `test_site_whose_clocks_were_ahead_deletes_nothing_and_is_archived_after_a_restore` in `tests/archive/test_follower.py`.

**Cost.** After an outage, tracks are kept longer by its duration. They take no more space. A restore with clocks that are behind also moves units to `superseded/`, from where they must be copied back by hand.

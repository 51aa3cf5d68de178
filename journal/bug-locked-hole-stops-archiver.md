# One hole that could not be written stopped a shard's archiving

A tester model found it in the new hole search. One of two archivers was paused while it held a file's lock, and the other then archived no further minute of that shard.

**Cause.** The search survived errors of the site, but not of the store, and it runs before the next live minute.

**Fix.** Such a minute stays pending, which shows in the lag, and the archiver goes on.

**Test.** `test_hole_that_cannot_be_written_does_not_stop_the_newer_minutes`.

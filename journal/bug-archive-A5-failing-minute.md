# One failing minute ends the archiver at every start (A5)

**Found by** a model that reviewed the code.

**Cause.** Only three types of error were retried.

**Fix.** Only a refused token or a foreign archive ends the command. A minute whose analysis fails is skipped, reads as unobserved, counts for the lag, and is tried again with the holes.

**Test.** `test_minute_that_fails_is_skipped_and_later_filled` in `tests/archive/test_follower.py`.

**Cost.** A minute that keeps failing is read again about once a minute, until it expires.

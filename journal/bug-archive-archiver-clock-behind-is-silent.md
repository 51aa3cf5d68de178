# An archiver whose clock is behind stops without an alert

**Found by** a tester model, with `archive/archiver-clock-behind-is-silent`. With its clock 40 days behind, it archived nothing, and its lag was -3,455,890 s.

**Cause.** It waited for frames, and measured its lag, by its own wall clock.

**Fix.** Each minute it reads the shard's time, and extrapolates that with the monotonic clock. If no replica knows the time, it asks for the frames without waiting. The lag is never negative.

**Test.** `test_clock_of_the_archiver_changes_neither_files_nor_lag` in `tests/archive/test_follower.py`.

**Cost.** One small request per shard and minute.

# A kill without hard links loses a quarter hour (A3)

**Found by** a tester model, with `archive/no-hard-links-loses-quarter`. An empty `conflicts` file replaced its minutes: 0 of 3 conflicts were readable.

**Cause.** `publish_file` created an empty target after any error of `link`. Any existing file counted as written, and the minutes were deleted unread. A wrong clock also deleted another archiver's staged file, which led to the same path.

**Fix.** The fallback is one rename, and only for errors that mean no hard links. A damaged file is replaced from its sources, which are deleted only after the quarter hour has been read back. Staged files age by the file system's clock.

**Test.** `test_minutes_outlast_an_empty_file_of_their_quarter_hour` in `tests/archive/test_writer.py`, and the last two tests of `tests/archive/test_store.py`.

**Cost.** Five more reads per shard and quarter hour. Without hard links, the look-up and the rename are two steps, so two writers of one path can both succeed, each with a whole file.

# A restarted archiver archives nothing while one node hangs

**Found by** a tester model, with `archive/restart-stalls-with-hung-node`. With one node paused, on a site older than its retention, it never resumed: 280 of 600 results of a minute were archived at 36e8ef54.

**Cause.** It searched for the oldest unexpired frame, which an existing archive does not need. Each gap waited 3 s for the hung replica, in which the next frame expired.

**Fix.** An existing archive resumes without that search, and a new one takes the first answer. See also bug-archive-backlog-never-ends-with-hung-node.md.

**Test.** `test_expiry_that_outruns_each_request_takes_only_its_own_frames[0]` in `tests/archive/test_follower.py`.

**Cost.** None.

# A frozen cache volume blocks the whole worker

**Found by** a tester model, on real processes. It is not a regression.

**Symptom.** During `fsfreeze` of the cache directory's volume, the node answers no health check, status or read.

**Cause.** The event loop stores the host record through a memory mapping, and that store waits for the thaw.

**Open.** No fix was attempted, for lack of time. A store to a mapping holds the GIL, so it needs `pwrite` in a thread. The vote must wait for that write,
at the cost of another wake-up: a record that lags would hide a volume snapshot that was taken during the freeze.

**Test.** `test_frozen_cache_volume_blocks_no_event_loop`, an expected failure.

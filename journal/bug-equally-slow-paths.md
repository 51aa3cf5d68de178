# Two equally slow paths keep a subscriber late

**Found by** a developer model, while fixing [client-drops-only-timely-replica](bug-client-drops-only-timely-replica.md).

**Symptom.** The paths from both followed replicas gained the same delay. The third would have been on time, but was never opened.

**Cause.** A stream's lag was measured only against the other streams.

**Fix.** The client probes the third replica while the first two are 0.2 s behind the lowest delay that it has seen, and keeps it while it is ahead.
A subscription that starts on slow paths has no such baseline, so a result that is late by the host's clock also starts a probe. That clock is
ignored after one probe has shown nothing.

**Failed first.** Probing regardless of when the spare was last open, and resetting the interval whenever it was ahead, made a narrow link
oscillate: a new stream is briefly ahead of two congested ones. A probe now waits 10 s after the spare has run.

**Cost.** In an overload, each client opens a third stream for about 1 s, at doubling intervals. A fast host clock costs one probe per subscription.

**Limits.** A spare that is less than a frame faster may not be kept. An increase below 0.2 s needs a usable host clock.

**Tests.** `test_spare_covers_two_equally_slow_paths` and `tests/client/test_slow_paths.py`, in virtual time.

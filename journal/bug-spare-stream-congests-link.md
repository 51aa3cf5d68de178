# The spare stream saturates a narrow link and is never dropped

**Found by** a tester model, on real processes.

**Symptom.** An adapter's link had 1.3 times its normal traffic. After a node had paused for 3 s, every detector stayed in fail-safe, although all nodes were healthy.

**Cause.** The third stream needs 1.5 times the normal traffic, so all three fell behind. The spare was dropped only once the first two were within a frame
of the newest, which congested streams are not. A node skips frames only when its socket buffer is full, and nothing discarded that backlog.

**Fix.** The client measures each stream's delay against its own minimum, which needs no common clock, and reopens a stream with a backlog.
This also ends the backlog that a stalled link leaves. One replica cannot delay two streams, so two backlogs mean a congested link. Then only a silent replica gets a spare.

**Cost.** A reopened stream can cause a `Gap` for frames that were at least 0.4 s late. For 10 s after two backlogs, a lagging replica gets no spare, and a silent one gets it 0.5 s later.
On a link too narrow for three streams, results are late for a few seconds before the client drops the spare.

**Tests.** `tests/client/test_congested_links.py`, in virtual time.

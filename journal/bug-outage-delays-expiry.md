# Results expire late after a pause or a partition (K42)

**Found by** a reviewer model, from the documents.

**Symptom.** After an outage of 100 s, every earlier result expired 100 s late.

**Cause.** Retention counted only served frames, because a restart with clocks ahead looks like an outage.

**Attempt (ad16da2).** Each replica reports the known frames since its start, or since the latest forward step of its group clock, so its monotonic clock has timed them.
Frames in the reports of all three members count as served. A replica assumes that its peers count whatever it has reported, so it serves nothing that they have expired.

**What failed.**

- A replica that restarted just after its report, and was cut off, served an expired result. Until it hears a peer, it now assumes that all earlier outages count.
- In register schedule 993, a read between two reports got HTTP 503. It now waits for them.

**Cost.** Two integers in each heartbeat. If a member fails within the second in which the reports cross, results that are past their period read 503 instead of 410
until it returns or they expire. If that member has restarted, and the link between the other two fails too, one can serve a result that another has expired.

**Undone.** A tester model showed that the attempt [deleted a history](bug-clock-correction-deletes-history.md) after a correction of the clocks.
Bounding the reports by the current frame might prevent that case. But the attempt also let an expired result be served, and a late expiry loses nothing.

**Open.** `test_result_expires_on_time_after_an_outage` is expected to fail. If all members restart, the delay is [unavoidable](bug-indistinguishable-disk-states.md).

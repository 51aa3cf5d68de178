# A forward step of the clocks expires results up to 0.8 s early

**Found by** a reviewer model, behind a tolerance of the schedule checker. It was not shown on real processes.

**Cause.** When the group follows the step, up to 8 skipped frames are live at once. They are decided with an author, so they counted towards retention although no time had passed.

**Fix.** A replica whose synchronized group clock moves ahead by more than 40 ms records the frames that it has passed, up to 5 s, and tells its peers at once. Heartbeats and manifests carry them, and retention does not count them.
They remain served frames for the witnesses. The change only removes frames from the count, so nothing expires earlier than before. The checker has no tolerance any more.

That alone left a gap, which a step of 0.15 s showed. The replicas follow a step up to a heartbeat apart, and the last one counted the frames that its peers
had already served. A read at that moment still expired results 6 frames early. Frames after a replica's own clock therefore do not count yet.
And until its peers report the same skipped frames, a replica answers 503 for the frames that they may have expired by counting them.

In 72 runs with steps of up to 3 s and a read every 20 ms, every result stayed for at least 4.98 s after its delivery, with a period of 5 s from its capture.
Restarts of all three nodes with clocks 0.4 to 3 s ahead, after 10 ms to 1 s, expired nothing early in 13 runs, and got no rule.

**Cost.** Results stay up to about 1 s longer after a step, and up to 5 s after a machine was suspended. As with outages, only the 64 longest steps of a retention period are kept.

**Test.** `tests/replication/test_early_expiry.py`.

# A forward step of the clocks expires results up to 0.8 s early

**Found by** a reviewer model, behind a tolerance of the schedule checker. It was not shown on real processes.

**Cause.** When the group follows the step, up to 8 skipped frames are live at once. They are decided with an author, so they counted towards retention although no time had passed.

**Open** (`forward_step`). The rest of this entry describes a part of `experiments/remembered_rollbacks.patch`. That is not applied,
since it has not passed the full tests yet.

**Proposed fix.** A replica whose synchronized group clock moves ahead by more than 40 ms records those frames. Heartbeats and manifests carry them, and retention does not count them.
They remain served frames for the witnesses. The change only removes frames from the count, so nothing expires earlier than before. The checker has no tolerance any more.

With steps of 0.15, 0.5, 0.9 and 3 s, the expiry led the true time by up to 1, 1, 6 and 3 frames. It now trails by at least 1, 6, 4 and 2.
Restarts of all three nodes with clocks 0.4 to 3 s ahead, after 10 ms to 1 s, expired nothing early in 13 runs, and got no rule.

**Cost.** Results stay up to about 1 s longer after a step. As with outages, only the 64 longest steps of a retention period are kept.

**Test.** `tests/replication/test_early_expiry.py`.

# The results of a returned disk have one copy

**Found by** a model's review of a changed test. It was the known issue `returned_disk`.

**Symptom.** An original disk returned after a restore, and its results read 200 again. When its node went down, they read 410.

**Cause.** The other replicas had stored those frames as lost, so they did not count as missing, and nothing copied them.

**Fix.** Manifests and heartbeats list the lost frames. A replica copies those that a peer knows and does not list. In the history files, an outcome takes precedence
over a record of loss. `backup` copies them in the same way. Frames that version 0.2.0 stored as lost join the list when they are read.

**Cost.** One field in manifests and heartbeats. A read of a lost range lists the directory. The worker copies these frames itself, at 1 to 32 MiB/s.

**Tests.** `test_results_of_a_disk_that_returns_after_a_restore_reach_all_replicas`, which replaces one that expected 410,
`test_outcomes_replace_the_stored_loss_of_their_frames` and `test_results_that_replace_lost_frames_are_copied`.

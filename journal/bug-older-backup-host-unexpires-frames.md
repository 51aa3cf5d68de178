# Expired frames return with a newer backup

**Found by** a tester model, on real processes. Another found the same after a period was lowered and raised again, and the members
started empty beside a former member's backup (former-member-restore-unexpires-frames).

**Symptom.** After a restore, 100 of 100 frames that had read 410 read 200. The one server that had kept its cache directory had the oldest backup.

**Cause.** A start capped the host record's expiry at the highest frame of that node's own backup, and ignored it if the node had none.

**Fix.** Heartbeats carry the host records' expiry, and no replica serves a frame before it. Each replica expires the frames that it knows up to there. It
does not pass an unknown frame, because that would end a seal without its epoch. It waits for the group's clock, and then discards an expiry of the future.

**Cost.** One field in heartbeats. Such frames read 503 instead of 410 until the earlier ones are copied or decided.

**Test.** `test_expired_frame_stays_expired_if_the_surviving_host_has_the_older_backup`.

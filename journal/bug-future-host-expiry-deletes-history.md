# future-host-expiry-deletes-history

**Found by** a tester model of the fix that keeps the expiry in the host record, before it was released. All nodes ran with clocks ahead for longer than the
retention period, and were restored from earlier backups. Each later restart of one node then expired every result.

**Cause.** The host's expiry only rose, so it stayed in the future, and a start applies it to all frames on the disk.

**Fix.** A start discards a host expiry that lies after the current frame. The next manifest sets it again.

**Cost.** A restore on a machine whose clock is behind by more than the retention period can serve expired frames until they expire again.

**Test.** `test_expiry_of_a_run_with_clocks_ahead_does_not_outlive_the_restore` in `tests/replication/test_retention.py`.

# restore-ignores-newer-backup-of-former-member, restore-without-data-discards-copy

**Found by** a tester model, on real processes.

**Symptom.** `site restore` exited 0 and declared results lost that a running node held. Its replica had left it, and either the members had older backups,
or the command had `--without-data` for the sake of another sector.

**Cause.** The command looked for copies on other nodes only if all members were empty, and only without that option.

**Fix.** It recalls every running node that stores the sector's history, and sends no permit until all members have heard from it. A node's status names the history of
each directory, so that one with an earlier history is left alone.

**Cost.** A restore also recalls a drained node that has nothing to add. `site apply` then retires it again.

**Tests.** `test_restore_uses_the_newer_backup_of_a_temporary_member`, `test_restore_uses_the_backup_of_a_former_member` and
`test_restore_recalls_no_node_with_another_history`.

## restore-ignores-running-former-member

A tester model of that fix kept the former member running. A node listed its stored histories only at its start, so the restore missed that copy. Each worker now
rereads the list after every site revision, in a thread. The test is `test_restore_uses_the_history_of_a_former_member_that_keeps_running`.

## One failure of the temporary member's test

`test_restore_uses_the_newer_backup_of_a_temporary_member` once read 410 for a delivered result. [A backup had ended too early](votes-without-proofs.md#the-backup), which 36e8ef54 fixed.
Afterwards the test passed 12 of 12 runs, three at a time on three shared cores. Its log is gone, so no run can prove that this was the only cause.

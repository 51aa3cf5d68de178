# restore-ignores-former-members-backup

**Found by** a tester model: the first row on real nodes, and the second by reading.

| Symptom | Cause | Fix |
|---|---|---|
| If the only backup was that of a node that had been drained since, `site restore` advised `--without-data`. | It asked only the present members. | A node's status lists the sectors on its disk, and the command recalls those nodes for an empty sector. |
| A former member restarted while the others copied its history after a restore, and they stored that history as lost. | Any unreachable former voter counted as gone for good. | A replica does not give up frames that it was still to copy from a peer. |

**What stays.** A member that also restarts, and gets a new permit while the former one is down, does not know of those frames.
`test_repeated_restore_keeps_the_frames_of_a_former_member` is expected to fail. It restarts all three members; with one, the frames were kept.

**Cost.** If that peer never returns, its frames read 503 until the members have restarted and `site restore` is repeated.

**Tests.** `test_restore_uses_the_backup_of_a_former_member` and
`test_restore_keeps_the_frames_of_a_former_member_that_restarts_during_their_copy`.

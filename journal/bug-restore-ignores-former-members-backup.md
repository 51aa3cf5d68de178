# restore-ignores-former-members-backup

**Found by** a tester model: the first row on real nodes, and the others by reading.

| Symptom | Cause | Fix |
|---|---|---|
| If the only backup was that of a node that had been drained since, `site restore` advised `--without-data`. | It asked only the present members. | A node's status lists the sectors on its disk, and the command recalls those nodes for an empty sector. |
| A former member restarted while the others copied its history after a restore, and they stored that history as lost. | Any unreachable former voter counted as gone for good. | The permit lists the sector's retiring replicas, and no frame is abandoned until all of them have reported. |
| The same, if the members restarted too and `site restore` was repeated. | Our first fix kept the frames of the silent peer's last heartbeat, which was only in memory. | The same. The site file, unlike a replica, knows for good who has still to hand over. |

**Cost.** While a retiring node is down, the frames that only it may hold read 503, and `site restore` exits 1 and names it. After
`remove-node --destroyed`, the command declares them lost.

**Tests.** `test_restore_uses_the_backup_of_a_former_member` and `test_restore_waits_for_a_former_member_that_is_still_retiring` on real nodes.
`test_restore_keeps_the_frames_of_a_former_member_that_restarts_during_their_copy` and `test_repeated_restore_keeps_the_frames_of_a_former_member`
in virtual time, whose permits now list the retiring node as the command's do.

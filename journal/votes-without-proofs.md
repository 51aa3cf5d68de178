# Six ways to lose a delivered outcome, and one to spend two budgets

**Problem.** [Five of 6,000 fault schedules](proposer-writes-last.md#failures-on-further-seeds) failed, and one restore test on real processes had read a delivered result as 410 once.
We had assumed that the schedules needed two lost disks. Two of them lose only one: the schedule asks for more, but the simulator refuses a second.
No checker was changed.

| Case | Cause | Fix |
|---|---|---|
| Register 131000062 and 131000655 | The owner's disk was full, so it did not accept its own value, and sent an `Accept` that proved nothing. Two votes without a proof decided the frame. | A witness accepts in memory whatever its disk does, for up to 64 frames. It writes the vote, as a proof, if the disk recovers. |
| The same for any other proposer that cannot accept as a witness (found by reading) | It has just restarted, has promised a higher ballot, is paused, or runs a joint round. | It repeats phase 2 with `is_decided`, and no replica learns the value before a quorum has recorded that. This costs a round trip and an fsync, only in those rounds. |
| Accident 131000159 | A restarted member cast a third vote, which could neither complete a quorum nor prove the value. It counted as a learner, but could not count the others' votes, so it never learned the decision. | A round with a quorum of witnesses asks no other member to accept, and sends it the decision. |
| Compound 131000003 | A returning volume held the proof of an `outage`, but only proofs of results replaced a loss. | Every outcome that a live stream can carry is held, proven and recovered like a result. |
| Register 131000052 | A member learned a missed epoch just after the next one had begun. It compared the revisions of only its newest frame and its last planned one, and did not pause. | It pauses for any missed epoch that starts before its last planned frame. |
| `test_restore_uses_the_newer_backup_of_a_temporary_member` | A backup waited for one new manifest. On the member that does not vote, that can belong to a history write from before the backup began. | It waits for the frame in which it began, by the group clock. |
| A former member retires with results that its successors have stored as lost (found by reading) | Retirement asked only whether they had stored the frames. | It also waits until they have copied those results. A scripted schedule lost ten seconds of results without this. |

Accident 141000197, of the next 6,000 schedules, showed that a checkpoint wrote a vote that was only held, which the model does not allow. Checkpoints now omit it.
That saves no result: both deciding votes were rolled back there, and the checker had taken the early copy for one of them.

## The backup

Without an injected delay, none of 59 backups of each of three nodes lacked the last delivered frame, but some ended with it. With 1 s added to each history write of the temporary member,
the original test failed in 3 of 6 runs with the recorded symptom. The log of the one failure in CI is gone, so this is a sufficient cause, not a proven one.
The manual had allowed one backup to lack 3 s, so the test demanded more than the contract. We strengthened the contract: a backup now takes up to about 2 s longer.

## Options that we did not take

| Option | Why not |
|---|---|
| Only the repeated phase 2, also for a full disk | A full disk is a single fault, which has a deadline. Across 60 ms the second round trip does not fit. |
| A proposer that cannot accept leaves the round to a witness | The two witnesses may not reach each other, and the member of top priority would keep postponing their turn. |
| A non-witness's vote counts as a proof if a witness proposed it | Wrong, as below. |

## What `check_lost_frames` still demands beyond the possible

It counts any surviving vote of a node that proposed nothing as a proof. A retransmission can still give a restarted member C a third vote. In one run, the witnesses A and B accept `v` at ballot 1 and deliver it, C accepts it too,
and their votes to C are lost. In the other, B and C's previous process have decided `w` at ballot 2, C has been rolled back, and A's late ballot 1 reaches C's new process, which promises and accepts `v`.
If A and B then lose their disks, C's disk is the same in both runs, so it must not serve `v`. That needs the loss of both deciding disks, and no schedule has shown it since the fix.

## Spin

`settings/ended_epoch` fails with the old comparison and passes with the new one. `witnesses/near_members` now also protects the results of proposers that are no witnesses, and fails without the repeated phase.
The model has no failing disk, because each of its steps is optional. Retirement with lost frames is not modelled.

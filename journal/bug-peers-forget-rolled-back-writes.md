# Two unmarked snapshots change outcomes, although the third member saw their later writes

**Found by** a model, in compound schedule 8193. It was not shown on real processes.

**Symptom.** One member is cut off, and the other two take its frames over. They return to snapshots from 2 and 5 s before, and the first restarts.
Its losing proposals end where the poles' grants do, so they are adopted, and delivered frames reread with other bytes.

**Cause.** The votes match a run with one rolled-back disk, in which a lone vote must be kept. The heartbeats that showed later writes on both disks were not saved.

**Fix.** Each manifest holds the newest served frame that each peer has reported as durable. A replica that starts with an older one has lost a synced write.
A frame counts only if it follows its sender's start, so a delayed heartbeat or a history copy is never taken for a rollback. The finding is saved and shared until all earlier frames are decided.
If two voters of a frame are known to have lost votes, poles and kernels confirm nothing, and the frame reads as lost.

That alone did not fix the seed. A rolled-back member had accepted the retransmission of a losing proposal, and its fenced vote made that look like a majority.
Beside this evidence, a value needs two unfenced votes at one ballot, or all three members.

Within the fault model, a disk has stored all earlier frames before the next one is lost, so the rule never applies there. No fence, quorum or confirmation changes, and neither do the Spin models.

**What failed.** The first version also counted an empty disk, and kept that finding after the original had returned with all its votes. That withheld
frames in 48 of 100 schedules with unmounted volumes. A loss that the replica or a confirmation already reports is now left out.

**Not chosen.** A replica could declare its disk lost on this evidence. Three snapshots of slightly different times would then need `site restore`, and where only one of two
rollbacks is noticed, a lone vote would be adopted without any witness.

**Cost.** About 35 bytes in each manifest, and 50 in each heartbeat.

**Still open.** A snapshot that follows the last report that any surviving disk has saved, as in seed 93001053, and original disks that return without host records.

**Test.** `test_unmarked_snapshots_whose_later_writes_a_member_remembers_change_no_result`. Three of its seeds were expected failures for a return within a second.

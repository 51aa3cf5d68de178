# An epoch that is learned late is applied to frames that did not use it

**Found by** models: `learned_late` and `forgotten_epoch` in [random schedules](bug-crash-during-seal-blocks-two-nodes.md), and the short replay
in a scripted test. The model that fixed them found the other three symptoms by running the same faults on whole sector replicas in virtual time.

**Symptoms.** Two members serve past the start of an epoch that they lack, after a lost disk or in joint rounds. When they learn it:

- A frame that was fused with the old settings is delivered under the new revision. Its plan has the old rows, and raised `IndexError` in the replica.
- The replica states the new epoch, and so its centres, for results of the old one.
- The replay of a removed intersection ends at the first frame without it, and omits the results that the two served later.
- The owner proposes one frame in a busy loop until that is decided. In virtual time it never ends.

**Cause.** A replica took the epoch that it knew now for the one that the frame had used. A value named only the revision of the last frame
that it plans, which is the same in both views shortly before the next epoch. The loop tested whether the frame's collection was closed,
but after a change of rows the owner closes a substitute.

**Fix.**

- A live value names the revision of its own frame. `Replica.get_epoch` follows it, and a plan is dropped if either revision is outdated.
- `EpochList.stale_frames` holds the frames from a missed epoch's start to the last one decided without it. It is saved with the epochs, and merged
  from heartbeats, so a rebuilt replica has it too. Those frames have no verified epoch, and end no replay.
- The owner skips the frames that it has proposed, and prepares a frame again if its revision changes before the close.

No rule for votes, seals or quorums changes. More plans are dropped, which the models' `grant_budget` allows.

**Cost.** One integer in each value, and a list, usually empty, in each heartbeat and record of epochs. All have defaults, so older logs load.
Frames that an earlier release served without their epoch are not marked.

**Still open: `forgotten_epoch`.** One replica delivers a plan that another, which knows the epoch, drops, and old budgets plan frames of the decided epoch.
The two members cannot always tell this state from one without a change, so they must serve,
with the old settings. The third can then only grant by settings that it knows to be replaced, withhold a decided result, or drop the plan.

**Still open: `learned_late`.** Of 608 schedules with changes from seed 5550000, the same six fail with and without the fix. Seed 5550720 keeps all disks.
There, too, replicas differ in a dropped plan, and the last old plans cover frames of the pause, which are saved as an outage of the new epoch.
That outage lasts 4 s instead of 1.2 s, probably because a sealed frame lies within the pause.

**Correction.** This entry first claimed that 14 of 3,000 schedules from seed 27100000 fail instead of 16, and none `check_plans`. A tester model showed
that the fix had weakened the checker: it took each delivery's revision from `Replica.get_epoch`, which now repeats the proposer's claim.
It reads `EpochList.get_revision` again. Seeds 27102292 and 27100444 fail as before, and their test is an expected failure again. The 3,000 were not rerun.

**What failed.** Delivering every plan passes both `forgotten_epoch` tests and 1,500 schedules. We dropped it: it removes the rule `plan_revision`,
without which `spec/` expects a violation of `grant_budget`, since a takeover can adopt the value of an owner that missed the epoch.
`decode_frame_plan` would also drop those plans one layer higher, so only the checker would have seen a difference.

Three seals for every epoch, with joint rounds kept, stop no two nodes from serving. Of 11 failing schedules, three still fail. But changes
then wait for a dead member again, and 11 cases of `tests/replication/test_site_changes.py` fail. We dropped that too.

**Tests.** `tests/sector/test_forgotten_epochs.py` and
`test_replay_of_a_removed_intersection_continues_after_a_forgotten_epoch`, whose scripted replica now states its stale frames.

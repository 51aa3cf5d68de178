# crash-during-seal-blocks-two-nodes, K40, T8, Y4, Y5

**Found by** a tester model: two nodes with good disks served nothing after a crash within 0.3 s of a site change. K40 and T8 came from
a model's reading of the journal: changes waited for a dead node, and the checker had been relaxed to match.

**Cause.** A sealed peer lowered no fence, and a seal ended only with its frame, which was fenced. Every epoch needed three seals.

**What is impossible.** Two sealed members cannot tell whether the third has decided the epoch, since one of them may have been rolled back.
More phases only move the ambiguous state. They either wait, or serve frames whose epoch they may learn later. We made the second harmless.

**Fix.**

- A sealed peer gives the clock bound. Frames after an undecidable seal are decided in joint rounds.
- An epoch that keeps the members needs two seals. Lists of epochs can then differ by more than a suffix, so they are compared by checksum.
- A replica that learns an epoch after its start pauses its votes for 12 frames, and states no centres for the frames before.
- The checker again expects an added intersection 5 s after the change (T8). The manual says which changes need no epoch (Y4, Y5).

**What failed.** Spin found two values for a frame in the first version, after 38 million states: a joint round's proposer had not voted, restarted,
and gave a lost disk a clean report. It must now vote. Schedules 81000136 and 81000584 showed a missing pause, when the late epoch
was learned within eight frames of the next one's start.

**Cost.** Peer protocol 3. A 1.2 s outage when an epoch is learned late, which takes two faults. If one member has missed a change, a second loses
its disk and the third is down, the sector serves the old settings until it learns the change again. Replicas can then deliver a frame with different
plans or revisions, though with one outcome. `check_agreement` reports that, and it is the known issue `forgotten_epoch`.

**Why that stays open.** If the lost disk took the site file with it, the two members are in the same state as if no change had been made, and then they must
serve. If they know of the change, they could stop until they have decided it again, but a pending move would then stop them until the third returns. Three seals for every
epoch would close the gap, and bring back K40. Letting the third member skip those frames would only hide the difference from the checker.

So neither this nor `learned_late` is impossible to fix. Three seals and no joint rounds would remove both, and stop two good nodes until the third returns.
No shorter pause helps, since only the third node knows the answer. We did not attempt that trade, because outcomes agree.

**Tests.** `tests/replication/test_site_changes.py`, `spec/models/seals.pml` and the `epochs/*joint*` checks.

**Random schedules.** Of 3,000 register schedules from seed 27100000, 16 fail `check_agreement` or `check_plans`, all with several faults. In each, every delivered and reread
outcome agrees, and so does every next owner. Fifteen lose, corrupt or roll back a disk. Seed 27102292 keeps all disks: a member restarts during two changes, another
is cut off for 3 s, and 20% of the messages are lost. Frame 54 then plans a frame of the new revision with the old budget. That is the known issue `learned_late`; see [a later entry](bug-epoch-learned-late.md).

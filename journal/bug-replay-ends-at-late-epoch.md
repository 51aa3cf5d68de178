# A replay ends at an epoch that was learned late

**Found by** a tester model, on real processes.

**Symptom.** Power failed during a change that moved a replica and added or removed an intersection. Later replays of that intersection ended as a success
before 91 to 168 saved results, and `export` exited 2.

**Cause.** Two members served the old layout in joint rounds. The outage before those frames was filled later, with the new layout. A replay took the first frame
that lacked its intersection, after one that had it, for its removal.

**Fix.** A replay ends early only if the intersection is removed and the sector's newest frame lacks it. [A decided epoch](bug-replay-ends-empty-on-cut-off-replica.md) has since replaced that rule.

**removed-intersection-replay-reports-gap.** A tester model of that fix found that such a replay read all later frames, and reported their losses as its own. It now also
ends at the first frame without the intersection that follows one with it, if neither is an `outage` or `overload`: only those are filled in afterwards.
The test is `test_replay_of_a_removed_intersection_ends_at_its_removal`.

**Still open.** After a [forgotten epoch](bug-crash-during-seal-blocks-two-nodes.md), served frames can alternate in layout too, so that rule ends the replay early.
`tests/known_issues/test_replays.py` shows it with scripted frames; it was not tried on real nodes.

**Cost.** A single read of a frame of the other layout is a 404.

**Test.** `test_replay_continues_after_frames_of_another_layout`.

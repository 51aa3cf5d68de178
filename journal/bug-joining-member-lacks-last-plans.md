# An owner that stopped receiving just before a change of members left outages

**Found by** a model that ran fault schedules on new seeds (register 811001720). One fault made three frames `outage` and late. It was not shown on real processes.

**Cause.** An owner that cannot receive still proposes its three planned frames, and its peers learn them by counting each other's votes. Only the proposer announces a decision to a joining member, and this one never learned them.
If those were the last frames of the epoch, the joining member did not know who owned the first three of the next. It took itself for no standby, while the remaining member took it for the standby. Both waited for 400 ms.

The fix for `NO_BALLOT` had only changed which member finally took over.

**Fix.** A member that learns a frame from votes sends it to the members of the newest epoch that are no members of that frame. That happens only in the 2 s before a change of members, and only in rounds that more than one peer counts.

**Check.** A sweep of 1,078 schedules put four kinds of fault on three nodes, at 14 instants around seven changes of members. Four had late frames before, and none after.

**Tests.** `test_member_that_stops_receiving_soon_after_a_move_makes_no_frame_late` and `test_joining_member_learns_the_last_frames_of_an_owner_that_cannot_receive`.

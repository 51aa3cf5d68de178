# K17: a second destroyed node

**Found by** a model that read the list of cases that the checks leave out. The last member of a sector had no quorum, even with `site restore`.

**Cause.** Successors cast one substitute vote, and a destroyed node counted as having lost votes on all frames, future ones included.

**Fix.** They cast one for each destroyed member. The node that was destroyed first cannot have voted after its declaration, so later frames are not uncertain.
The simulator also replaces a destroyed node during a move, as the command does.

**Cost.** That time is not stored. If the survivor restarts, the outage before the restart needs `site restore`, although live results resume.

**Tests.** `test_last_member_resumes_after_a_second_destruction`, `test_frames_that_two_destroyed_members_may_have_decided_wait_for_a_restore` and `epochs/two_destroyed`.

# K17: a second destroyed node

**Found by** a model that read the list of cases that the checks leave out. The last member of a sector had no quorum, even with `site restore`.

**Cause.** Successors cast one substitute vote, and a destroyed node counted as having lost votes on all frames, future ones included.

**Fix.** They cast one for each destroyed member. The node that was destroyed first cannot have voted after its declaration, so later frames are not uncertain.
The simulator also replaces a destroyed node during a move, as the command does.

## two-destroyed-nodes-refused

A tester model of that fix found that the commands refused it: a move required all remaining members to be ready, which the simulator does not check.
Replacing a destroyed replica now requires only its successor to run. A move that waits for frames that no member can prove
stops after 10 s and names `site restore`, instead of timing out. The tests are `test_destroyed_member_is_replaced_although_another_is_down`
and `test_move_with_frames_that_no_member_can_prove_fails_with_its_remedy`.

## Cost and tests of K17

**Cost.** That time is not stored. If the survivor restarts, the outage before the restart needs `site restore`, although live results resume.

**Tests.** `test_last_member_resumes_after_a_second_destruction`, `test_frames_that_two_destroyed_members_may_have_decided_wait_for_a_restore` and `epochs/two_destroyed`.

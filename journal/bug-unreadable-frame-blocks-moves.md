# operator-unreadable-frame-blocks-moves

**Found by** a tester model, who restored a site from one backup with a flipped bit, after two servers had been replaced.

**Symptom.** The frame read 503 for good, `site restore` exited 0, and the lag of 1 blocked every later move.

**Cause.** Only a round of the frame's own voters could declare it lost, and they had left the site.

**Fix.** Such a frame counts as uncertain once all present members lack it, so `status` names it. Under the permit of
`site restore`, each member then stores it as lost without a round. No agreement is needed for that: the mark is
the same everywhere, and is never served as a result. If a former member returns with the frame, reads find it.

**Cost.** None in normal service.

**Test.** `test_restore_gives_up_a_damaged_frame_whose_voters_have_left` in `tests/replication/test_lost_votes.py`.

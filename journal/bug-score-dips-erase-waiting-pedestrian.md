# Dips of a score erase a waiting pedestrian (open)

**Found by** a tester model, on real processes.

**Symptom.** One pole scored a pedestrian 0.75, and 0.4 in every tenth image; three scored it 0.3. None of 65 results had an object with a score of 0.5.

**Cause,** from reading the code. In `update_streak`, one negative token resets the streak to -8, so the other poles' negative votes count in 8 of 10 frames.

**Fix.** None has been tried yet.

**Test.** `test_score_dips_do_not_erase_a_waiting_pedestrian` is expected to fail. It passes without the dips.

# Dips of a score erased a waiting pedestrian

**Found by** a tester model, on real processes.

**Symptom.** One pole scored a pedestrian 0.75, and 0.4 in every tenth image; three scored it 0.3. None of 65 results had an object with a score of 0.5.

**Cause.** One negative token reset the sensor's streak to -8, so the other poles' negative votes counted in 8 of 10 frames.

**Fix.** Each sensor now has a balance of positive over negative tokens, limited to 8 either way. No other sensor can outvote it while that balance is positive.
A majority of positive detections therefore suffices. A negative feature token counts three times: counted once, it lowered the field world's hazard AP by another 0.1.

**Test.** `test_score_dips_do_not_erase_a_waiting_pedestrian`, with up to a third of low scores, and up to seven other poles.

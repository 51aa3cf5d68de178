# A mislabelled road user is published twice (open)

**Found by** a tester model, on real processes.

**Symptom.** With 0.5 m of noise and 20% of a pedestrian's detections labelled cyclist, 65 results had 71 duplicates and 15 ID changes.

**Cause,** from reading the code. The fix for a pedestrian beside a cyclist separates labels at a fixed 1 m (`contradicts_label`), whatever the noise.
One outlier starts a slot, and `has_other_label` keeps it from counting as a duplicate.

**Fix.** None has been tried yet.

**Test.** `test_mislabelled_pedestrian_is_published_once` is expected to fail, with 93 false objects in 92 frames. Correct labels give 31,
so the noise alone accounts for a third.

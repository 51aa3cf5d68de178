# Weak radar ghosts beside the lanes are published

**Found by** a tester model, on real processes. **It is open,** and a regression of [bounded misses](bounded-misses.md). A radar reported a ghost at 0.6, 17° beside 30% of the moving cars,
inside the declared fields of two cameras. Of 1,000 results, 86 to 200 had a false alarm, against 0 to 7 before.

**Likely causes,** which were not isolated. A camera is no witness where it has seen no traffic, even inside its declared field. Also, the codec sends a radar's scores from 0.5 to 0.75 as one value,
which counts as confident and limits the misses to 1.5. Only a ghost right behind an object is exempt from both.

**Next step.** No fix was tried. Let misses count inside a declared field against a slot that scores below its sensor's road users. That alone would hide the radar's cyclist at 0.72 again, so the codec must resolve those scores.
The change was not undone, because the old bug erased road users at any score.

**Test.** `test_weak_radar_ghost_in_the_declared_fields_of_four_cameras_is_not_published`, an expected failure.

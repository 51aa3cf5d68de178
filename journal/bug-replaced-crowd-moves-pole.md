# A pole whose standing objects all changed was taken to have moved

**Found by** a reviewer model, in virtual time only. One pole saw a standing crowd of 90, and had tokens for 64. Those 64 vanished in one image, and the other 26 stayed.

**Symptom.** The pole was reported as misaligned and corrected by 5 m, or by 90° with irregular spacing. Complete results misplaced its objects for all 10 s of the run.
If 34 of the 64 stayed, nothing was corrected.

**Cause,** not traced. Probably the [fit of a motion](pole-motion.md) matches the new sightings with the old landmarks, and no other pole sees anything that refutes it.

**Fix.** A motion of the pole removes no object. If the upload holds all new objects, a motion is refused when it leaves over 1.5 times as many landmarks in view as there are sightings.

**Dropped.** Counting the unmatched landmarks instead refused real knocks; see [the measurements](calibration-review.md).

**Cost.** A knock that also hides most objects is left to the comparison with other poles.

**Test.** `all_change_at_once` in `tests/pole/test_omissions.py`.

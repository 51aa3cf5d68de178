# After a camera failure, correct poles were moved and right corrections withdrawn

**Found by** a tester model, as `blind-cameras-move-correct-poles` and `blind-cameras-withdraw-valid-correction`. All cameras stopped, and each pole's radar saw only its own lane.
The withdrawal was a regression of [the fix for partial uploads](bug-partial-uploads-move-correct-poles.md).

**Cause.** What calibration had learned from the cameras outlived them. Poles that had agreed needed no past traffic for a correction, so one approach was laid on another.
The radars' misses within the cameras' known views refuted right corrections.

**Fix.** A reported sensor failure ends the pole's agreements. A pole that was partly blind in any kept sample refutes no correction.

**Failed attempt.** Ending the agreements once left 2 of 4 sites with a moved pole, instead of 3: the agreements were back within a second.
They now stay cleared for 1.5 s, until the sightings of the last image have expired. None of the 4 sites has a moved pole.

**Cost.** A wrong correction between partly blind poles is not withdrawn by the retest. Until such poles agree again, a correction needs the evidence of a first one.
A view that shrinks without a reported failure, and the failure of a second sensor, end no agreement. Neither was tested.

**Tests.** `tests/fusion/test_sensor_failures.py`.

## A pole that was knocked as the cameras failed stayed uncorrected

**Found by** a developer model, as a regression of the fix above. A pole that was shifted by 3 m and turned by 20° in the frame of the failure was excluded, and 11 m off for up to 32 s.

**Cause** (traced). The search found the right correction. With the agreements ended, it had to match all kept samples, and those from before the knock contradicted it.
A plain shift or turn was not affected, because the pole's own view corrects those.

**Fix.** If the pole's own view has shown a move, the newest samples suffice: five road users over 12 m each, and 75% of the moving sightings. The retest waits until the older samples are gone.
Of 24 knocks, the slowest now takes 5 s, and no other pole is moved.

**Cost.** Such a correction cannot be withdrawn by the retest for 64 samples. A knock that the pole's own view does not show still waits for the older samples.

**Test.** `test_pole_that_is_knocked_at_or_after_a_camera_failure_is_corrected`.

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

**Still open** (`as_the_cameras_fail`). A pole that is knocked in the frame in which all cameras fail was still 11 m off after 20 s. The fix stays,
since moving correct poles was worse.

# A distant pole's detections vanished

**Found by** a tester model. The only pole stood 110 to 190 m from the centre and reported a car and a pedestrian there. The results were complete and empty.

**Cause.** Grants told every pole to send nothing beyond 105 m, the range of the simulated radar.

**Fix.** A pole's limit now reaches 50 m past its centre, up to 150 m. Removing the limit was tried first, but the codec clips longer ranges: at
190 m, objects were 15 to 49 m off. If every pole of an intersection is over 110 m from the centre, its results have `is_incomplete`.

**Test.** `test_road_users_far_from_the_only_pole_are_published_or_flagged` in `tests/pole/test_sensors.py`.

**Fixed later, with the limits below.** An object that only a pole over 150 m away sees [was missing without a flag](bug-distant-pole-omits-objects-unflagged.md) if another pole is near.

**Limits.** At 120 m, the shipped codec adds
a median error of 0.7 m at 5 bytes, and 6 m at 3.

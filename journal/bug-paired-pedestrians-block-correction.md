# A survey 26 m off stays uncorrected if pedestrians walk in pairs (open)

**Found by** a tester model, on real processes. It is a regression of 99f1ed7, [the fix for parallel crosswalks](bug-parallel-crosswalks-joined.md).

**Trigger.** One of four poles is surveyed 26 m across the street. All see everything: about 25 road users within 35 m, of which the
pedestrians walk in pairs 0.75 m apart, and 6 cars a minute. Single pedestrians at 20 per minute, pavement and direction also delay it (simulator).

**Effect.** Real processes: uncorrected and unreported for the whole 75 s, with 9 to 15 false objects per complete result.
The parent corrects it in about 20 s. Control (as many single pedestrians): corrected within 15 s.

**Cause** (read). `review._has_support` with `_JOIN_STREETS` ignores every match that has a second sighting within 3 m, so a pair never counts
towards the ten road users, although both members match exactly. Its occasional misses still count against the 75%.

**Why the rule stays.** Without it, a correct pole is moved by 22 m and its crosswalk appears empty. An invented correction is worse than a missed one.
No rule that allows pairs was attempted, because no time remained for a tester to check it.

**Test.** `test_survey_beside_all_others_is_corrected_if_pedestrians_walk_in_pairs` is expected to fail.

# During a rollout, dead poles kept their turns

**Found by** a tester model. With a new bundle that the poles did not have yet, a tight budget and three of four poles cut off, a
quarter of the intersection's frames abstained although its fourth pole worked.

**Cause.** Poles with another bundle take turns under `rotating`. They had no probes, so silent ones had to keep their turns to be
able to return.

**Fix.** While the budget makes them take turns, those that are silent or cannot see get one-token probes of their own bundle instead.

**Test.** `test_failed_poles_with_the_previous_bundle_leave_their_turns_and_return` in `tests/sector/test_rollout.py`.

**Cost.** Probes take up to 2% of those poles' share, and 10% just after a cut. A blind pole's recovery shows within 5 s.

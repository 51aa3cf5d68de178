# subsecond-wrong-clock-sets-group-time

**Found by** a tester model, on real nodes.

**Symptom.** Two nodes restarted, one with a clock 0.5 or 0.9 s behind. Every result was that late until the third returned.

**Cause.** Of two clocks within 1 s, a starting group took the earlier one, and asked the poles only about larger differences.

**Fix.** Until it is anchored, the group moves to the later clock if most poles are nearer to that.

**Cost.** A hello names only its frame, so the poles cannot judge differences under about 100 ms. Without poles that kept their time,
the earlier clock still wins.

**Test.** `test_poles_tell_two_restarted_nodes_which_clock_is_right`.

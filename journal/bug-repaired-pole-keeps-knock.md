# A repaired pole kept its knock

**Found** by a tester model. `perception/repaired-pole-keeps-knock`: after a lone pole was turned back while off, 8,743 of 10,236 positions were absent from complete results. Now 0.

**Cause.** Only another jump, a partner or a changed survey ended a knock.

**Fix.** `knock_review.py` tests the knocked and the accepted pose against the paths of the pole's earlier traffic. See [the design](single-sensors-and-repairs.md).

**Tests.** `tests/fusion/calibration/test_repaired_knocks.py`.

**Cost.** After a silence of 6 s, a knocked pole without partners is doubtful until traffic decides, which took 1 to 18 s. It stays so if it has a third pose, or if it had recorded no paths, until its survey changes.

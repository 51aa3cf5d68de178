# The observed area ignored a knock

**Found** by a tester model. `perception/knock-keeps-surveyed-field`: a pedestrian 4.4 m outside the turned field was absent from 300 of 300 results that claimed her position. Now 0.

**Cause.** Declarations were placed at the surveyed pose, and the learned map outlived the knock. The pose priors of a fitted bundle were ignored in the same way.

**Fix.** Both follow the prior plus the knock, from a displacement of 0.5 m at 40 m.

**Tests.** `test_observed_area_follows_a_knock` in `tests/sector/test_coverage_basis.py`.

**Cost.** An undeclared pole learns its coverage again after a knock.

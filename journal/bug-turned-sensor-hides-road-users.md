# A pole with one turned sensor lost its road users inside the observed area

**Found** by a tester model. A person whom only the excluded pole's correct radar saw was absent from 499 of 499 results, at an observed position.

**Cause.** Only a pole that was rejected for a proposal withdrew claims, and a turned or late sensor excludes its pole without one.

**Fix.** Such a pole's tokens withdraw claims too. They are placed at its accepted pose and knock, which hold for its correct sensors.

**Test.** `tests/fusion/calibration/test_excluded_poles.py`. Without the fix, 100 of 100 positions were absent and observed.

**Cost.** The faulty sensor's false positions are unobserved too.

**The faulty sensor's own road users** were at first marked only where it reports them. Each token is now also placed under the turn with the most votes, and both spots are unobserved unless the result lists an object at one.
The test's second case covers that. The vehicles of a late sensor are still marked only where it reports them, with a margin of 4 m.

# A pole with one turned sensor lost its road users inside the observed area

**Found** by a tester model. A person whom only the excluded pole's correct radar saw was absent from 499 of 499 results, at an observed position.

**Cause.** Only a pole that was rejected for a proposal withdrew claims, and a turned or late sensor excludes its pole without one.

**Fix.** Such a pole's tokens withdraw claims too. They are placed at its accepted pose and knock, which hold for its correct sensors.

**Test.** `tests/fusion/calibration/test_excluded_poles.py`. Without the fix, 100 of 100 positions were absent and observed.

**Cost.** The faulty sensor's false positions are unobserved too.

**Open.** A road user that only the faulty sensor sees is marked where that sensor reports it, so its true position is left to the maps.

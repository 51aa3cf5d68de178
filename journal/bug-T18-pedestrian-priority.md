# Pedestrians do not outrank cars (T18, open)

**Found by** a model that read the history of the tests. A test of pedestrians' priority had been changed to cyclists.

With pedestrians, it fails: at equal variance, their tokens get levels 5 to 6, and those of cars 6 to 7. The slot network is fitted to
measured gains in accuracy, and has no rule about classes. Whether the order costs accuracy was not measured, and no refit was attempted.

**Test.** `test_pedestrian_has_a_higher_priority_than_a_car` in `tests/known_issues/test_uplink.py`, expected to fail.

# Pedestrians do not outrank cars (T18)

**Found by** a model that read the history of the tests. A test of pedestrians' priority had been changed to cyclists.

With pedestrians, it fails: at equal variance, their tokens get levels 5 to 6, and those of cars 6 to 7. The slot network is fitted to
measured gains in accuracy, and has no rule about classes. No document promises that order.

**Attempt.** Multiplying the losses of pedestrians by 2.2 passes the test. In the field world at 0.25 Mbit/s with IPv6 headers, over three seeds of
30 s, accuracy changed by −0.3, −0.4 and +0.8 points, and the AP of pedestrians rose by 0.3 on average. That is too little to justify
a hand-made factor on a fitted network, which would outdate every accuracy table. No refit was attempted.

**Test.** `test_pedestrian_has_a_higher_priority_than_a_car` in `tests/known_issues/test_uplink.py`, expected to fail.

**Closed without a change.** Neither the guarantees nor the planner's page promises an order of classes, and the planner's job is the gain in accuracy. The test is deleted.

# A pole that is 3 s late gets the punctual poles excluded

**Found by** a tester model, on real processes. Four poles with 30 m of range saw a two-way street, and the images of one were 3 s older than their timestamps.
`status` reported the three punctual poles as 1,533 ms late and excluded. For 15 s, all 114 road users within 15 m were missing and 111 objects were false, in results marked incomplete.
In another scene the punctual poles were delayed by 320 ms instead, and 132 of 150 results were marked complete. It is not a regression.

**Likely cause,** from reading the code. Latencies are searched up to 2 s. The late pole's car matches the following car of the other poles, so they appear late by the headway less 3 s.
`_compute_lag_cost` accepts the single pole as the reference, because `is_confirmed` needs no positive agreement.

`replace_shift_by_lag` could also delay all poles but one.

**Fix.** With [the review of past traffic](calibration-review.md), most poles are delayed only on three road users, and only if no latency of the remaining pole explains them too.
The review finds latencies of up to 10 s. A shift is replaced only by the latency of one pole.

**Cost.** A latency over 500 ms is found after three road users instead of one. The late pole itself can be reported as shifted for its first 30 s.

**Test.** `tests/fusion/test_very_late_poles.py`, and `test_vehicle_and_its_follower_that_different_poles_see_exclude_no_pole`.

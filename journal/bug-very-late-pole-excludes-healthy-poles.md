# A pole that is 3 s late gets the punctual poles excluded (open)

**Found by** a tester model, on real processes. Four poles with 30 m of range saw a two-way street, and the images of one were 3 s older than their timestamps.
`status` reported the three punctual poles as 1,533 ms late and excluded. For 15 s, all 114 road users within 15 m were missing and 111 objects were false, in results marked incomplete.
In another scene the punctual poles were delayed by 320 ms instead, and 132 of 150 results were marked complete. It is not a regression.

**Likely cause,** from reading the code. Latencies are searched up to 2 s. The late pole's car matches the following car of the other poles, so they appear late by the headway less 3 s.
`_compute_lag_cost` accepts the single pole as the reference, because `is_confirmed` needs no positive agreement.

**Fix.** None has been attempted.

**Test.** `tests/known_issues/test_very_late_poles.py` is expected to fail.

# A heading that is surveyed 180° off stays uncorrected and unreported

**Found by** a tester model, on real processes.

**Symptom.** Four corner poles see the cars of a two-way street, and one heading in the pole table is reversed. Complete results held
794 false cars for 1,117 real ones, on a line 22 m from the street. `status` reported no problem.

**Probable cause** (from reading the code). The reversed street lies where no other pole has seen a road user, and the real street where
this pole seems to have seen none. No pole dissents, so `_is_justified` in `candidates.py` rejects the right candidate. The finder saw
the same error corrected with 20 cars parked around the poles.

**Fix.** That rule stays, because it protects parallel streets. In [the review of past traffic](calibration-review.md), a turn about the surveyed position needs no dissent, but five road users.

**Cost.** The correction waits for those five, and the false cars remain until then.

**Test.** `test_reversed_heading_of_one_of_four_poles_is_corrected`. An error of 30° is corrected with the same
traffic. The poles upload only from 2 s, because a turn that shows in a pole's own view is corrected.

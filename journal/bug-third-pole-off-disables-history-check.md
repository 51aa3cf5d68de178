# A pole that was off disabled the test on past traffic

**Found by** a tester model. Two correct poles each saw one lane, and a third was off, or the second started 40 s late. One was moved by up to 20 m, or excluded as late.

**Cause.** The samples of an absent pole counted as partial uploads, and one pair with partial uploads accepted every correction, whatever the other pairs showed.

**Fix.** A sample without an upload counts for nothing. A pair with partial uploads accepts a correction only if it has matches under it, or if no other pair has matches or contradictions.
A pair without either no longer outweighs one that refutes the correction.

**Cost.** With a pole off or late, the first correction of a wrong survey takes 4 to 5 s instead of 1 s, as at any other intersection whose poles have never agreed.

**Test.** `test_pole_that_is_off_or_starts_late_does_not_allow_joining_two_lanes`.

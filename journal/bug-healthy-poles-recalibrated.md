# Calibration moved correctly surveyed poles

This covers `healthy-poles-recalibrated` and `outage-shifts-all-poles`. A tester model found both.

## Views that do not overlap

Four poles that each faced one approach were turned by about 100°, and nearly all cars were lost. A pole without matches was searched for ever, and a hypothesis that laid one queue
on another gained matches and had none to lose.

Each pole now records how far it has seen in each direction. A candidate that leaves the survey needs log-odds of 3 from moving objects, and 15% of its support from matches that resolve a
contradiction: one of the two poles lacked the object where, under the current poses, it is known to see. Moving objects alone would not do, since one green phase starts two queues alike. Sightings outside all other
views no longer make a pole suspect.

The same mistake was in the exclusion rule, which expected a pole with an empty view to see the centre. It now does so only in directions that the pole faces or has seen.

## A queue that moves unobserved

After a 3 s gap, a queue that had moved up by 4 m was taken for a motion of each pole. The landmarks were compared however old they were, and the other poles' sightings from before the gap confirmed the first pole's shift.

A gap of over 1.5 s now discards the landmarks. That is not enough, because a detector that repeats its last list has no gap. A motion whose matched objects lie in one strip of 15 m along their shift is
therefore never taken from a pole's own view. Both cases are left to the search, which needs shared moving objects.

A jump of a whole two-dimensional scene between consecutive images still counts, even on all poles at once: no traffic produces it.

## Tests and cost

`tests/fusion/test_invented_corrections.py` has both triggers, equal traffic on all approaches, and knocked poles with and without a gap, which must be corrected. No existing calibration test changed.
A pole that is knocked while only standing objects are shared waits for traffic. A wrong survey under which a narrow view overlaps no other is not corrected.

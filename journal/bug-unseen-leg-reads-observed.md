# A leg that no pole saw had a share of 1 and a conflict rate of 0

**Found by** a tester model, on real processes with learned coverage. Removing the failed pole of the west leg took the share from 0 back to 1, and the rate from about 120 an hour to 0.

**Cause.** The studies ignored every provisional area, since all poles then work. The archive knew from earlier traffic that there was a leg.

**Fix.** A provisional area counts if it holds a whole line of 27 m across such a leg, 18.5 m from the centre.

| Option | Result |
|---|---|
| The strip of 5 m that declared fields must cover | Not built. A median never gets traffic, so a healthy boulevard would never be observed. |
| A line at 14.5 m | The tester's share was still 0.76, because a car at 12.5 m vouches for its block up to 18 m. |
| **A line at 18.5 m** | It is 0, and the control's is 1. |

The same script had a leg with under 2% of the traffic, which the history omits. So a fault now also counts opposite the stem of a T, unless that ground was hidden before.

**That fix had a regression,** which a second tester found. Trips into a garage 12 m from the centre also look like a leg, whose line is never observed, so a healthy T had a share of 0. A line now counts only if an earlier complete result has observed part of it, which `hidden_ground` records. With one sample a minute, it missed a leg that was lost in the archive's first minute, so it takes three.

**Cost.** After a restart, learned coverage is unobserved until each leg has had a vehicle. In 300 s of 16 quiet intersections of the field world, one share fell from 0.967 to 0.949, and the others were unchanged.
A leg leaves the history after some days without traffic, and its intersection is then observed again.

**Tests.** `spans_a_leg_with_traffic` and `opposite_the_stem`, in `tests/archive/test_observed_ground.py`.

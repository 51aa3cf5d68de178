# The current quarter hour kept abandoned results after a restore

A tester model found it in the fix for clocks that ran ahead. After the restore, `counts` gave 10 cars for a minute in which the road was empty.

**Cause.** Only units that start after the site's time were moved to `superseded/`. The quarter hour that contains that time stayed, and counted as archived.

**Fix.** A unit with outcomes over 10 s after the site's time is moved too. The hole search then writes what the nodes serve of it.

**Test.** `test_quarter_hour_with_outcomes_after_the_site_s_time_is_in_its_future`. The tester's script now gives 0 cars.

The same tester found that a vehicle at the edge of a filled gap can be counted twice, since the neighbouring minute keeps its analysis of the cut track. That has [its own entry](bug-edge-of-a-filled-gap.md).

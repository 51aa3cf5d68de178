# A common heading error stayed if one of three poles alone saw a pavement

**Found by** a tester model, on real processes. It was a regression of 99f1ed7, [the fix for a turned pole of a parallel street](bug-parallel-street-pole-turned-at-startup.md).

**Trigger.** Three poles have headings from magnetic north (all 13° off). All see all cars; one also sees a pavement with 15 to 25 pedestrians
per minute and direction. Calibration starts again whenever all replicas restart.

**Effect.** Real processes: the heading error is not corrected. Pole 1, whose position is right, is shifted by 5 m, and `status` reports headings
of 0° (ambiguous). About 70% of the road users are missed and as many are false, with false alarms in up to 132 of 150 results. It lasted about 30 s
(two runs) and 40 s; two other scenes recovered within 15 s. The parent needs about 2 s for the first. Control (empty pavement): corrected
within seconds. Simulator: 14 of 16 sites take 9 s or more, and two over 45 s. With four poles, only that pole is late, by up to 14 s.

**Cause.** `history.restrict_pose_change` divided the gain by all of a pole's sightings, so a pole with many unshared ones failed the limit although it matched every car.
The turn was undone for it. The remaining turn of two poles equals a shift of one, which the prior prefers.

**Fix.** The limit on the gain per sighting is removed. Of 15 simulated sites, 14 are corrected within about 3 s, and one after 10 s.

**Cost.** The older bug is open again: beside a wrong survey, a correct pole of a parallel street is moved for up to 14 s at about 7% of sites, instead of 2%.

**Test.** `test_common_heading_error_is_corrected_if_one_pole_alone_sees_a_pavement`.

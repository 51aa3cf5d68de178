# empty-sector-abstaining-alert

**Found by** a tester model with real Prometheus. After a sector's last intersection was removed, `PolefuseAbstaining` fired for good, while `status` found no problem.

**Cause.** An empty sector saves abstains so that its history expires, and the outcome counters included them.

**Fix.** The counters omit the frames of an empty sector.

**Test.** `test_totals_omit_the_abstains_of_a_sector_without_intersections`.

**Cost.** One lookup of the settings for each frame in which every intersection abstains.

# Road users who waited through an outage were not counted

**Found by** a tester model, on real processes. During an upgrade, results stopped for 6 s. A car that waited to turn right and a pedestrian on a refuge were seen arriving and leaving, and neither was counted.
`observed_share` was 0.95, so nothing accounted for them.

**Cause.** They got new IDs after the restart, and tracks were joined only across 3 s. The first half showed no exit, and the second no approach.

**Fix.** A track that ends standing is continued by one that starts standing at the same position, up to 30 s later, if the intersection had no object for all but 3 s of that time.
Three more rules keep the minutes in agreement. A vehicle that has shown its exit before the outage counts there, as a minute that ends in the outage counts it. A minute that starts in an outage reads the earlier tracks. And no count is dated to a frame without an object, which the archive may hold as a gap.

| Rejected | Why |
|---|---|
| Join standing tracks across any gap | A car that has left would stand in the way of other traffic, and cause false conflicts. |
| Take the outage from `coverage` | Earlier minutes would need a second file, and an unobserved area is the same case. |
| Join moving tracks too | After 6 s, a car in the same lane is usually another one. Those are what `observed_share` accounts for. |

If the first road user has left during the outage and another has taken its position, one count results, with the first one's leg and the second one's exit. Before, neither was counted.

**Tests.** `test_road_users_who_wait_through_an_outage_are_counted_once`, with outages before, across and after the ends of minutes, and `test_standing_tracks_are_not_joined_while_other_road_users_are_seen`.

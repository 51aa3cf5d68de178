# Road users at the edge of a filled gap were missed, or counted twice

**Found by** a tester model, on real processes, in the new hole search.

**Cause.** A minute is analysed with 30 s before and 10 s after it. Only the minutes of the gap were repeated, so their neighbours kept what they had made of the cut tracks.

**Fix.** A neighbour whose margin reaches the filled frames is analysed again, and replaces its rows. It does not if the nodes now lack a frame of its period that the archive has, as after an expiry.
The neighbours go first, because after a kill only the hole says that work remains.

The first version skipped a neighbour in which the site's history begins. The tester's script showed that, by one heading that was 1° off.

Dropping a refilled passage whose ID the neighbour has was rejected: it finds no missed road user.

**Limit.** A road user who enters during the gap and then waits beyond the next minute is counted as they were.

**Tests.** `test_road_users_at_the_edges_of_a_filled_gap_are_counted_once` compares with an archive without the gap, and replaces the expected failure, which drove the writer by hand. `test_revision_with_fewer_frames_around_its_minute_keeps_the_rows` covers the exception.

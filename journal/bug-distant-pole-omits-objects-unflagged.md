# Objects beyond 150 m are missing from complete results

**Open. Found by** a developer model, as the known issue `beyond_150_m`, after [an earlier fix](bug-detections-beyond-105-m-vanish.md).

**Cause.** The codec clips longer ranges, so the pole does not send such tokens. Only an intersection without any near pole is flagged.

**Failed attempt.** The pole reported an omission while its range limit excluded a likely object within 45 m of the centre.
That [flagged nearly every result](bug-distant-pole-flags-whole-results.md), and was reverted. Coding longer ranges needs new bundles, and was not tried.

**Test.** `test_road_users_that_only_a_pole_beyond_150_m_sees_are_published_or_flagged`, an expected failure.

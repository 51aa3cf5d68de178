# One distant pole marked nearly every result incomplete

**Found by** a tester model, on real processes. With a fifth pole 120 m from the centre, 298 of 300 results had `is_incomplete`, although no car was missing.

**Cause.** Since a12c271, a pole reported every likely object beyond its range as omitted. It cannot know whether a near pole reports that object.

**Fix.** That rule is reverted. Adapters ignore incomplete results, so a permanent flag is worse than the omission.

**Test.** `test_distant_pole_sets_no_flag_for_a_car_that_near_poles_report`.

**Cost.** The known issue [`beyond_150_m`](bug-distant-pole-omits-objects-unflagged.md) was open again, until it got another fix.

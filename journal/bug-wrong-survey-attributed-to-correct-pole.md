# A wrong survey is attributed to a correct pole (open)

**Found by** a developer model, and measured by another in virtual time. Two of four poles shared a street, and one of the two was surveyed 4 m off.
In 5 of 6 scenes, the correct pole was moved by 4 m and reported as misaligned. In all 6, every pole was also reported as ambiguous.

**Cause.** The sightings of two poles show only their relative error.

**Fix.** None was attempted. Moving neither pole would publish their road users twice.

**Not reproduced.** A [first report of a correct pole](bug-occluded-pole-of-four-never-corrected.md) among four that share a street: in 59 occluded scenes, the first report always named the wrong survey's pole.

**Test.** `test_wrong_survey_is_not_attributed_to_the_correct_pole_of_a_pair` is expected to fail.

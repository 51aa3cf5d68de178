# What only an excluded pole saw was claimed as observed (K21)

**Found** by a reviewer model in the journal: a quarter of the road users that were missed beside a wrong survey lay outside the unobserved area.

**Cause.** The maps learn only from fused poles. A pole that is wrong from its start therefore never shows what the others miss in cells that they usually see.

**Fix.** Its tokens are placed at the proposed pose, and where the result lacks one, the ground within 2 to 6 m is unobserved for 2 s. Adding them to the maps was rejected: entries of an impaired pole are never displaced, so each miss would hatch a cell for good.

**Tests.** `tests/fusion/calibration/test_excluded_poles.py`: none of 157 and 122 missing positions is claimed, and 6% and 5% of the listed ones are unobserved.

**Cost.** The road users themselves stay missing until the proposal is accepted. The vehicles of a late pole, ground beyond 42 m and poles without a proposal are left to the maps.

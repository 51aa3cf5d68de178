# Under small grants, a healthy pole was moved by one row of cars

**Found by** a developer model, in virtual time. One pole saw 42 waiting cars in rows 6 m apart, and sent about 8 tokens a frame. It was "corrected" by 6 m, and complete results lacked two rows.

**Cause.** The cars that it sent for the first time had no landmarks. The [fit of a motion](pole-motion.md) matched them with the landmarks of the next row.

**Fix.** The pole's summaries say that it still sees those landmarks under their own token indices. A motion is refused if three quarters of its pairs are two such objects.

**Cost.** Each pole's summary is read in every frame. A knock is not corrected from the pole's own view while its encoder still holds the old objects under other indices.

**Test.** `healthy_pole_stays` in `tests/pole/test_small_grants.py`.

# A camera with a wrong range scale or a mirrored axis was not excluded (partly open)

**Found by** a tester model. One of four cameras reported ranges 40% too long, or `y_m` with the wrong sign. After 120 s, complete results still had 18 to 38 false objects per 100 cars.

**Cause.** Only misses in seven of 32 directions excluded a pole, and none counted against a pole that might watch another street. A distorted pole looks like one.

**Fix.** Those rules stay. [The review of past traffic](calibration-review.md) now also tries a range scale of up to 4 times either way, and a reflection about any axis through the pole.
If one of them matches five road users and 75% of the moving sightings, and two trusted poles share those road users, the pole is `inconsistent`. Its matches readmit it after a repair.

**Result.** In virtual time, 16 of 16 distorted poles were excluded within 45 s, instead of 2. It took 12 to 21 s, or up to 43 s for ranges in feet.

**Cost.** Up to two more votes per sample, for one pole and for each inconsistent one, if their sightings are unmatched.

**Still open.** A pole with a single partner is not excluded. A reflection about the line between two poles fits either of them.
Other distortions, such as that of a wide lens, still need misses in seven directions.

**Failed attempt.** A scale about one pole differs by a shift from the inverse scale about the other, so one witness was accepted if that shift exceeded 3 m. With two poles, 12 of 12 wrong scales were
then excluded, after 15 to 39 s. But a scale also lays one lane or pavement on a parallel one: a correct pole was excluded for 56 s at 1 of 48 healthy sites. The change was undone, and
`test_chance_matches_under_a_range_scale_exclude_no_pole` has that site.

**Tests.** `test_distorted_pole_is_excluded_until_its_repair`, and the expected failure `test_distorted_pole_with_one_partner_is_excluded`.

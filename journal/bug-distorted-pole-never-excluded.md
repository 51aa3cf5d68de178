# A camera with a wrong range scale or a mirrored axis was not excluded (partly open)

**Found by** a tester model. One of four cameras reported ranges 40% too long, or `y_m` with the wrong sign. After 120 s, complete results still had 18 to 38 false objects per 100 cars.

**Cause.** Only misses in seven of 32 directions excluded a pole, and none counted against a pole that might watch another street. A distorted pole looks like one.

**Fix.** Those rules stay. [The review of past traffic](calibration-review.md) now also tries a range scale of up to 4 times either way, and a reflection about any axis through the pole.
If one of them matches five road users and 75% of the moving sightings, and two trusted poles share those road users, the pole is `inconsistent`. Its matches readmit it after a repair.

**Result.** In virtual time, 16 of 16 distorted poles were excluded within 45 s, instead of 2. It took 12 to 21 s, or up to 43 s for ranges in feet.

**Cost.** Up to two more votes per sample, for one pole and for each inconsistent one, if their sightings are unmatched.

**A single partner.** A scale about one pole differs from the inverse scale about the other by a shift, which grows with their distance. If that shift exceeds 3 m, one witness suffices.
With two poles, 12 of 12 wrong scales were excluded, after 15 to 39 s, instead of none. The correct pole never was.

**Still open.** That wait for five shared road users is long. A mirrored pole with a single partner is not excluded, since a reflection about the line between two poles fits either of them.
Other distortions, such as that of a wide lens, still need misses in seven directions.

**Tests.** `tests/fusion/test_distorted_poles.py`, and the expected failure `test_distorted_pole_with_one_partner_is_excluded`.

# A moving cyclist whom one pole called a pedestrian was split into two

**Found by** a tester model, on real processes. At 5 m/s with 0.4 m of noise, four poles gave 47 false objects in 1,847 cyclist frames.

**Cause.** [The comparison of mean positions](bug-pedestrian-within-a-metre-of-cyclist.md) also applied at speed, where it held apart two slots of one cyclist.

**Fix.** It applies only below 2.5 m/s. Faster road users are separated by single detections, as before.

**Test.** `test_moving_cyclists_that_one_pole_mislabels_are_not_split`. In eight sites with two poles, false objects fell from 632 to about 80 in 13,392 cyclist frames. Before that comparison, there were 78.

**Cost.** A runner within 1.5 m of a cyclist merged with that cyclist if no pole saw both. The comparison therefore applies at speed again, but only across the motion.

| Percent of results, in 10 sites (30 for the last column) | Merged at 1.2 m | Merged at 1.5 m | Split cyclist |
|---|--:|--:|--:|
| No comparison at speed | 63 | 41 | 2.7 |
| Across the motion | 13 | 11 | 6.4 |
| Always adding the slots' variances | 46 | 35 | 1.9 |
| Adding them to separate, and two standard errors to stay apart; chosen | 30 | 24 | 1.3 |

**Still open** (`runner_beside`). Calibration matches the two with each other, and moves their detections together within about 6 s.

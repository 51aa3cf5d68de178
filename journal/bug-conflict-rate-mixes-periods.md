# One failed pole multiplied an intersection's conflicts per hour

**Found by** a tester, a model, on real processes (`archive/rate-counts-unobserved-conflicts`): over 1,900 an hour instead of 120.

**Cause.** The other poles still saw conflicts. The rate divided those of all frames by the observed frames only.

**Fix.** The query subtracts the episodes that lie in results which are not observed. `conflicts` and `expected_conflicts` still count all.
Dividing by all archived time was rejected, because unseen conflicts would then read as none. Totals of the observed episodes would be faster, but need a new format, and existing archives would stay wrong.

**Cost.** The daily totals have no frames, so a day with such a result is also read from its episodes. CPU time of `rank_intersections` for a generated month of 500 intersections, in three alternating runs:

| Archive | Before | After |
|---|--:|--:|
| Outages are abstains, as in `benchmarks/study_speed.py` | 0.22 to 0.26 s | 0.34 to 0.46 s |
| Every day has partly observed results | 0.30 to 0.32 s | 1.56 to 1.78 s |

**Test.** `test_rate_has_only_the_conflicts_of_the_observed_time`.

The reproduction now gives that intersection a rate of 0 for its few observed seconds, beside its 4 conflicts. A rate with a small `observed_share` is still a poor estimate.

## Winning the time back

Archive format 3 adds two columns to a day's `episode_totals`: the expected conflicts in the frames that observe vehicles, and in those that observe all road users. A ranking reads coverage once, and episodes only for partial days.
The archiver adds the columns to earlier days, 32 per minute after its start. They are in the existing file, because an older archiver that merges a day again would leave a separate one stale.

`study_speed` now makes half of its outages partly observed. CPU time of `rank_intersections` for a month of 500 intersections, on a busy machine:

| Version | All kinds | Pedestrians |
|---|--:|--:|
| 36e8ef54, the median of 8 alternating runs | 0.36 s (0.28 to 0.45) | 0.37 s (0.34 to 0.41) |
| Now, the same | 0.38 s (0.36 to 0.42) | 0.40 s (0.36 to 0.48) |
| 3e5e9179, three runs | 1.4 to 1.5 s | 1.1 s |
| Now, before the days are upgraded, one run | 1.2 s | 1.0 s |

Four earlier alternations gave ratios of 0.9 to 1.6, so one pair resolves little. Searching each episode once among the observed periods, instead of four times, halved the cost of days that are not upgraded.

**Test.** `test_day_of_format_2_gives_the_same_ranking_before_and_after_its_upgrade`.

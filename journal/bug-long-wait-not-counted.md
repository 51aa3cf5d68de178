# Road users who waited over 30 s inside the intersection were not counted

**Found by** a tester, a model, on real processes (`archive/long-wait-not-counted`). A first fix covered only waits over 13 m beyond the centre.

**Cause.** A passage was dated to the last 6 s before the vehicle left the circle of 26 m. That minute sees only 30 s before its start, where the vehicle already stood, so it found no approach.

**First fix.** A passage is dated by the first sample that is 13 m from the centre, and 6 m beyond the closest approach. That precedes a bus stop or a queue on the exit.
The 13 m are the 7 m within which a track needs no approach, plus the departure, so every period that finds a passage agrees on that sample.

A throwaway fuzzer drove single vehicles at 1.5 to 12 m/s through the writer's periods, with one or two stops anywhere within 26 m and 0.15 m of noise. None was counted twice.

| Version | Lost of 8,000, stops of 2 to 14 s | Lost of 8,000, stops of 30 to 120 s | Wrong leg, long stops |
|---|--:|--:|--:|
| Before | 0 | 2,795 | 691 |
| Only the date changed | 1 | 1,040 | 711 |
| **The departure is judged by the same sample** | 0 | 1,032 | 711 |

The one new loss stood exactly 6 m beyond its closest approach, so the periods disagreed on whether it had departed.

## Waits anywhere

A wait around the closest approach, or on a refuge, still lost the road user, because no period saw both ends. The writer now detects that case: a track that starts with the period, shows no approach, and leaves during the minute.
For those intersections only, it prepends the archive's `tracks`, a minute at a time and for up to 10 minutes. A minute stays a function of the archive, so restarts and second archivers agree, and tracks are joined across a change of ID as usual.

A passage now also completes only at a sample that moves outwards at 1 m/s. Otherwise noise could complete it during the wait, and each parked car would need its history every minute.

| Rejected | Why |
|---|---|
| A longer lookback | Memory and CPU time grow for every intersection and minute. |
| A table of open passages | A new format, and a second way to join tracks. |
| Date a passage at its exit | A car that parks just after the centre would never count. |

A throwaway fuzzer drove 1,200 vehicles at 0.5 to 12 m/s and 1,200 pedestrians, each with one or two stops of 30 to 120 s anywhere within 26 m, and 0.15 m of noise.

| Wrong of 1,200 | Vehicles | Pedestrians |
|---|--:|--:|
| Before | 242 lost, 9 misnamed | 230 lost |
| After | 1 lost | 7 lost, 2 doubled |

The remaining ten were not traced. The likely cause for pedestrians is a wait 2.5 m from an unmapped crosswalk's middle, whose estimate shifts between minutes.

| Summed error against the truth, new seeds | Before | After |
|---|--:|--:|
| SUMO grid, cycles of 180 s, a trip every 0.6 s, 2,850 vehicles each; seeds 8101 to 8103 | 0.78, 0.70, 0.59% | 0.70, 0.70, 0.59% |
| Field world with 35 objects, 3,750 vehicles each; seeds 8104 and 8105 | 0.37, 0.49% | 0.37, 0.51% |

So simulated traffic hardly has this case: the error there was already below 1%, and only the fuzzer shows the gain.

**Cost.** In three alternating runs on a busy machine, archiving the field world took 1.4 to 2.4 s of CPU time instead of 1.6 to 1.8 s, and the congested grid 1.3 to 2.0 s instead of 1.0 to 1.4 s. That includes [the new coverage](bug-crosswalks-and-buildings.md). A car that leaves after parking within 26 m of the centre makes the writer read all 10 files, which an S3 archiver downloads.

**Tests.** `test_bus_that_waits_long_after_the_centre_is_counted_once`, `test_road_users_with_a_long_wait_are_counted_once` and `test_vehicle_that_creeps_through_in_a_queue_is_counted_once`.

The reproduction now counts all 6 road users. Its copy says `shard=` for `sector=` in the archive's paths.

# Road users who waited over 30 s inside the intersection were not counted

**Found by** a tester, a model, on real processes (`archive/long-wait-not-counted`). It is fixed only for waits over 13 m beyond the centre, so the reproduction now loses 3 of its 6 road users instead of all.

**Cause.** A passage was dated to the last 6 s before the vehicle left the circle of 26 m. That minute sees only 30 s before its start, where the vehicle already stood, so it found no approach.

**Fix.** A passage is dated by the first sample that is 13 m from the centre, and 6 m beyond the closest approach. That precedes a bus stop or a queue on the exit.
The 13 m are the 7 m within which a track needs no approach, plus the departure, so every period that finds a passage agrees on that sample.

A throwaway fuzzer drove single vehicles at 1.5 to 12 m/s through the writer's periods, with one or two stops anywhere within 26 m and 0.15 m of noise. None was counted twice.

| Version | Lost of 8,000, stops of 2 to 14 s | Lost of 8,000, stops of 30 to 120 s | Wrong leg, long stops |
|---|--:|--:|--:|
| Before | 0 | 2,795 | 691 |
| Only the date changed | 1 | 1,040 | 711 |
| **The departure is judged by the same sample** | 0 | 1,032 | 711 |

The one new loss stood exactly 6 m beyond its closest approach, so the periods disagreed on whether it had departed.

**Still open.** A long wait around the closest approach, or on a pedestrian refuge, loses the road user or their leg, because no period sees both ends.
That needs the earlier part of the track from the archive's `tracks`, which was not tried. A longer lookback only moves the limit, and the writer's memory and CPU time grow with it.

**Cost.** A vehicle that leaves slowly within seconds of the minute in which the archiver is upgraded can be missed.

**Test.** `test_bus_that_waits_long_after_the_centre_is_counted_once`.

# Needless calls and requests

**Found by** a model's review: rows K37 to K39. The first two are open, since every rule that we tried also costs real calls.

## Coasting tracks, and fixed detections

We replayed the vehicle zones of `examples/map.geojson` on 12 intersections of the field world, for 150 s each (seeds 88101 and 88102). The stop line zones had 355 true visits, in 41,772 of 72,000 frames.
A frame is needless if no vehicle is in the zone within 0.5 s. The advance zones, at 36 to 38 m, were treated as presence zones here, and had 714 visits in 9,422 frames.

| An object calls if | Stop line: needless frames | Missed frames, and visits | Advance: needless frames | Missed frames, and visits |
|---|---|---|---|---|
| It scores 0.3, as shipped | 49 | 154, 0 | 1,053 | 241, 0 |
| It scores 0.5 | 5 | 159, 0 | 469 | 241, 0 |
| It scores 0.7 | 1 | 179, 0 | 242 | 258, 0 |
| It has scored 0.7 within 38 m | 2 | 159, 0 | 179 | 2,644, 1 |
| That, or its score is not falling | 8 | 158, 0 | 253 | 859, 0 |
| It has moved by 2 m | 39 | 985, 1 | 976 | 394, 2 |

The needless calls at the stop line are 18 blips of 0.3 s on average, or 0.07% of the time. A threshold of 0.5 looks cheap here, because this world's sensors see well. It would deny a call to a waiting road user whom one poor sensor reports, and `min_score` offers it to sites that want it.
Most of the coasting tracks belong to vehicles that the simulated world had removed. On a street, the same detections come from a vehicle that another one hides, which needs its call.

The last rule would end the constant call of a fixed false detection or a parked bicycle. It misses whoever is first seen standing, as after a restart or an occlusion. An `ignore` area removes a known fixed source.

## A dead adapter's priority request

A new process left a request open for `max_standing_s` while a bus stands on the approach. With the 5 s of the startup instead, the request beside a parked bus ends in time. But a returning primary then cancels the standby's request for a bus at the red light, and `test_returning_primary_continues_the_standby_s_request` fails.
The request's key names no bus. **Fixed** by the history: if its first result has a bus, a new process reads six saved results from the last `max_standing_s`, beside its detector calls. The time for which the bus has stood within 1.5 m counts towards the limit.
Without an answer, and after a stall of the process, it waits as before. On real processes, a new adapter cancelled beside a parked bus 5 s after its start, and kept the request of a waiting bus until that had stood for 30 s.

**Tests.** Expected failures: `coasts_into_a_zone` and `fixed_detection`. `beside_a_parked_bus` passes.

# Calibration laid one pavement on the other (partly open)

**Found by** a tester model. Two correct poles saw every car, but only the pedestrians on their own pavement. At 7 of 8 intersections, one was moved by about 30 m.

**Cause.** A pole had one range per bearing, which cars extended, so each distant pedestrian looked like a contradiction. Agreement on cars had also ended the
[test on past traffic](bug-poles-on-adjacent-lanes-recalibrated.md), so pedestrians that matched by chance between two cars sufficed.

**Fix.** Views and agreement are kept by category: vehicles, and other road users. A correction or a latency skips the test only if it rests on a category on which the poles have agreed.
Pedestrians that a correction moves across a street count as little as vehicles in parallel lanes.

**Result.** The tester's script misses 4 of 124,882 road users, and reports no fault.

**Cost.** `benchmarks.pole_calibration` before and after this fix and the three that came with it, for 20 s with the faults 15deg, 3m, half-3m, 300ms and 30m:

| World | Mbit/s | mAP without faults | Runs with faults | Their mean mAP | Healthy poles reported in them |
|---|---|---|---|---|---|
| standard | 20 | 99.7 → 99.7 | 5 | 98.4 → 98.3 | 0 → 1 |
| standard | 0.25 | 98.6 → 98.7 | 11 | 97.6 → 96.5 | 0 → 1 |
| field | 20 | 99.6 → 99.6 | 5 | 98.2 → 98.6 | 1 → 1 |
| field | 0.25 | 98.0 → 97.5 | 5 | 95.2 → 93.1 | 2 → 2 |

At the small budget, single runs with displaced poles differ by +0.3 to -5.3 mAP. The cause of that loss was not isolated. The history is now recorded without end; its CPU time was not measured.

**Still open.** If such poles also have a wrong survey, they never agree on cars, and the first 14 s of pedestrians can still support a wrong correction, which is not tested again (1 of 8 sites).
That is the open part of `adjacent_lanes`.

**Tests.** `test_poles_that_share_cars_but_not_pedestrians_keep_their_survey`, and `test_pole_that_shares_only_cars_is_corrected_after_a_knock_during_a_gap` for the opposite case.

# Near-side cameras turned and doubled trucks and buses

**Found by** a model, as the known issue `near_corner_of_long`. [An earlier attempt](last-wrong-answers.md#near-corners) had reduced it. The same seeds failed with the near edge too.

**Causes.** Traces of six scenes showed five.

1. Only cars were evidence for the reference point. One scene had none for 24 s.
2. The corner needed a lead of 8 over the edge, which took up to 20 s.
3. A change of the point moved a bus's boxes by 6 m. The filter took that for a velocity, and a bus that was stopping kept the resulting axis.
4. The axis came from the slot's trail of 3 m, and moved the centre by 6 m times its error. That loop has a gain of 2, so an approaching bus swung and a departing one spun.
5. Beside the pole, a corner can be either end, and a slot on that corner does not say which.

**Fix.** Trucks and buses are evidence too, with an uncertain length. They do not count in the test for adjacent lanes, since they are nearly as wide as one. The lead between the two near points is 2.
A change of the point moves the slots, and a slot's birth position says which end it has followed. The axis comes from steps of each pole's uncorrected boxes (`vehicle_boxes/tracks.py`), so it cannot feed back.
A trail as long as the vehicle, which the earlier entry proposed, was not tried: it would lag a turning bus by about 45°.

Cells are missed, false and misplaced road users from 8 to 30 s, on seeds 4800 to 4835. Straight traffic has 86,000 road users, and turning traffic 20,000.

| Cameras | Before | A memory of 4 m | 2.5 m, and cause 5 | 3.5 m (chosen) |
|---|---|---|---|---|
| Edge, four poles | 163, 364, 324 | 0, 0, 0 | | |
| Corner, four poles | 722, 1,248, 466 | 175, 272, 39 | | 176, 249, 43 |
| Edge, two to four poles, more noise | 872, 1,572, 1,582 | 163, 236, 53 | | |
| Corner, likewise | 1,663, 1,899, 1,768 | 515, 623, 215 | 378, 614, 406 | 372, 454, 259 |
| Corner, all vehicles turn | 2,012, 3,884, 1,941 | 230, 1,163, 1,018 | 185, 877, 587 | |

With the edge, turning vehicles have none of these errors, before or after.

**Still open** (`near_corners`). Nearly all remaining errors in straight traffic come before any vehicle has passed the poles. Until then, two rows of corners 2.5 m apart may be trucks in two lanes.
In a sharp turn, a bus's rear corners hardly move sideways, so its axis lags by up to 60°.

**Cost.** 144 bytes per slot.

**Tests.** `tests/fusion/test_near_sides.py`.

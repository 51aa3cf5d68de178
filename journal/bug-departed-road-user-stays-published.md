# A departed road user stayed published for seconds

**Found by** a tester model, as a lead. With one pole, a pedestrian stayed over 0.5 for 3.2 s after the last detection.
Where views did not overlap, vehicles that started as they left a view stayed behind as false objects.

**Cause.** Only the network and a limit of 36 expected misses withdrew an object. Few, slow or distant poles take long to reach that.

**Fix.** With detections, the score is capped at 0.48 once no pole has seen the slot for 1 s and each of its poles has missed it in three images.
In 20 new sites whose views do not overlap, false objects fell from 131 to 14 in 31,104 road users. Missed ones stayed at 4.

**Cost.** A fully occluded road user gives the same input, so it also falls below 0.5 after 1 s, as does a vehicle between two views. It keeps its ID.

**Tests.** `tests/fusion/test_departures.py`.

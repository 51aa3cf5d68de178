# A waiting car is published twice if two poles report its opposite ends

**Open. Found by** a tester model, on real processes. It is a regression of [adjacent-lane-vehicle-erased](bug-adjacent-lane-vehicle-erased.md).

**Symptom.** Two opposite poles each place a car 1.3 to 1.45 m from its centre, towards themselves, and the bundle declares no `surface_share`. Results have up to one false object per two cars.

**Cause.** Two slots of cars that no pole sees together count as distinct beyond about 2 m.

**Why it is open.** A car that has no heading and has not moved gives the same detections as two cars 2.8 m apart that hide each other. A wider limit would erase one of those again,
and its lane would lose the call. That is worse than a duplicate, so the earlier fix stays. No other fix was tried.

**Test.** `test_waiting_car_whose_opposite_ends_two_poles_report_is_published_once`, an expected failure.

**A later attempt** removed a slot that overlaps another along a known axis. It changed nothing and was dropped: with a heading, or after the car has moved,
points 2.8 m apart already give one car in all results. Only the ambiguous input remains, for which no rule can give both right answers.

# Of two vehicles that waited side by side, one disappeared

**Found by** a tester model, on real processes.

**Symptom.** Two cars stood 3 m apart, or a cyclist 2 m from a car, and each hid the other from one pole. After 5 to 30 s one was gone, and its lane lost the call.

**Cause.** Every frame in which no pole saw both slots added evidence for a duplicate. The amount fell with the distance, but was never negative, so any pair within 3 m merged in the end.

**Fix.** A view now counts against a duplicate if the slots are too far apart or too different in class: beyond about 1.8 m for one class. This holds for every bundle.

**Test.** `test_adjacent_vehicles_that_hide_each_other_are_both_published`.

**A duplicate that this fix caused.** A tester model found that a bus stayed two objects if two poles reported its opposite sides, 2.5 to 2.9 m apart. A distance now counts against a duplicate only
beyond 1.2 times the mean width, since two vehicles cannot stand closer. The test is `test_wide_vehicle_whose_opposite_sides_two_poles_report_is_published_once`.

See also [adjacent-buses-merge](bug-adjacent-buses-merge.md) and [car-seen-from-both-ends-duplicated](bug-car-seen-from-both-ends-duplicated.md).

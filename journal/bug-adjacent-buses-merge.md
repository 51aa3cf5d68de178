# Two trucks or buses that wait 3 m apart become one

**Open. Found by** a tester model, on real processes. It is a remainder of [adjacent-lane-vehicle-erased](bug-adjacent-lane-vehicle-erased.md).

**Symptom.** Each of two poles sees one of the two vehicles. One vehicle is missing from nearly all results.

**Causes.** A distance counts against a duplicate only beyond 1.2 mean widths, which for these classes is the 3 m within which slots are compared.
If both vehicles appear at once, association also gives both poles' tokens to one slot, as it would for the opposite sides of one vehicle.

**Attempt.** A limit of 1.15 widths left the test failing, because of the second cause. It was not kept.

**Test.** `test_buses_in_narrow_lanes_that_hide_each_other_are_both_published`, an expected failure.

**With a heading, they are [now separated](bug-buses-merge-in-standard-lanes.md).** The test's buses have no heading and never move, and that case has no fix:
one bus of 12 m, which two poles place 1.5 m from its centre along its axis, gives the same detections.

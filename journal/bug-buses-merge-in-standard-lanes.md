# Two buses in lanes of 3.5 m become one

**Open. Found by** a tester model, on real processes. It is a wider case of [adjacent-buses-merge](bug-adjacent-buses-merge.md).

**Symptom.** Two buses wait side by side from the start, and each of two poles reports one, with heading and size. One bus is published
between the lanes, in complete results. A bus and a car, or two cars, stay apart at 3.5 m. A bus and a car merged at 3.3 m in one run.

**Probable cause.** Association gives both poles' tokens to one slot, as it would for the opposite sides of one vehicle.

**No fix was attempted.**

**Test.** `test_buses_in_standard_lanes_that_hide_each_other_are_both_published`, an expected failure. All four seeds publish one bus,
and two if both poles see both.

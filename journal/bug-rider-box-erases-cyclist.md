# A rider's box erased the cyclist

**Found by** a tester model, on real processes. With a `pedestrian` box of 0.9 on a `cyclist` box of 0.7, 98% of the results lacked the cyclist.
It was a regression of the [test for second slots](bug-intermittent-second-box-duplicates-people.md).

**Cause.** The likelier of two labels won. Both boxes are true, so their scores do not decide the class.

**Fix.** A cyclist that a pole reports in most images, with a mean score from 0.5, is never the second slot of a pedestrian in the same view.

**Cost.** Such a rider is published too: the same detections could be a pedestrian with a false `cyclist` box.

**Test.** `test_rider_box_with_a_higher_score_does_not_erase_the_cyclist`.

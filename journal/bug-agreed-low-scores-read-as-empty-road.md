# Cars that four poles reported with low scores read as an empty road

**Found by** a tester model, on real processes. With scores of 0.35 to 0.44 in every image, none of 2,651 cars was published with 0.5 or more.

**Cause.** The [ceiling for clutter](bug-low-score-clutter-published-as-confident.md) ignored how many detections agreed.

**Fix.** The ceiling ends once a slot's tokens outnumber the images that missed it by eight. The network's score then applies.
A first attempt counted only tokens: with 40 false detections per image, 88 of 300 results had a confident object.

**Test.** `test_cars_on_which_poles_agree_with_low_scores_are_published`.

**Cost.** Clutter that recurs at one position can exceed 0.5 again. A link grows by 4 bytes.

# Poles that disagreed erased a waiting pedestrian

This covers `low-scores-erase-waiting-pedestrian` and `pedestrian-beside-cyclist-becomes-car`. A tester model found both.

Votes were summed over poles, so two scores of 0.3 cancelled one of 0.7. Negative votes now do not count while some sensor reports the slot and has cast none in its last 8 tokens.

A pedestrian of one pole and a cyclist of three others, 1.5 m apart, shared a slot, which the network called a car. With detections, a pedestrian and another class more than 1 m apart are now two objects.
A class without any vote cannot win against one with enough votes. Within 1 m, two road users that no sensor sees together still merge, since a mislabelled one looks the same.
Calibration ignores classes, and pulled the two 0.6 m closer, so slots with those labels are no longer merged at any distance.

Tests: `test_low_scores_of_other_poles_do_not_erase_waiting_road_users` and `test_pedestrian_and_cyclist_that_no_pole_sees_together_are_both_published`.

The tester's script for the cyclist now holds at 1.5 and 2 m, and still fails at 1.2 m, with no call in 51 of 80 frames. That remains a known issue.

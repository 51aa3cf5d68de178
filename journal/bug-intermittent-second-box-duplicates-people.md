# A second box that sometimes reached 0.5 was published as another pedestrian

**Found by** a tester model, on real processes. Each pedestrian had a second box with a score of 0.2 to 0.52.
Results had 46 false objects per 100 pedestrians with one pole, and 60 with four.

**Cause.** Two tokens of one image counted as proof of two road users, at any distance and however rarely they occurred.

**Fix.** `second_slots.py` sums evidence over images before it publishes a new pedestrian or cyclist beside another.

| Errors per 100 road users, in 3 to 10 sites | Before | Remove new slots within 0.4 m | Sum evidence; chosen |
|---|--:|--:|--:|
| Box up to 0.52 with 0.1 m of scatter, one pole: false | 24 | 3.0 | 0.1 |
| The same, four poles: false | 57 | 3.1 | 1.7 |
| Box up to 0.9 with 0.2 m of scatter, one pole: false | 97 | 26 | 13 |
| Group 0.5 m apart, four poles, 20% misses: missed | 0 | 2.4 | 0.4 |
| Group 0.7 m apart, one pole, 0.3 m of noise, 30% misses: missed | 0.3 | 3.2 | 2.4 |

The removal also doubled the IDs in groups. Letting the older slot always win let a rider's box replace the cyclist, so the likelier of two labels wins.
The table predates the rule that one image suffices beyond 1 m and the slots' uncertainty. Without the uncertainty, that rule published a moving rider's box.

**Cost.** The last two rows: a member of a close group is published later. Two people who stay within 0.35 m become one.

**Tests.** `tests/fusion/test_second_boxes.py`. **Still open.** Frequent, scattered boxes: known issue `frequent_second_box`.

**An attempt to remove the cost** stopped counting images that lack both slots. In 40 sites of the last row, the missed share fell from 2.8% to 2.3%;
it is 0.6% without `second_slots.py`. The change is kept, but does not suffice: known issue `noisy_group`.

**PETS,** before and after all the bounds on detections and the calibration fixes since 06fa47c: fitted AP changes by at most 0.6. Without a fit, AP at 0.5 m
falls from 76.8 to 73.8 with seven cameras and from 56.5 to 56.2 with four, on one seed. The cause was not investigated.

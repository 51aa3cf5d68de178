# A second box that sometimes reaches 0.5 is published as another pedestrian

**Open. Found by** a tester model, on real processes. Each pedestrian had a second box with a score of 0.2 to 0.52.
Results had 46 false objects per 100 pedestrians with one pole, and 60 with four. Cyclists are affected too, but cars are not.

**Probable cause.** The pole [drops only the boxes below 0.5](bug-low-score-second-box-hides-car.md). Fusion gets the second slot's positive votes, and none of its negative ones.

**No fix was attempted.** Dropping likely boxes that overlap could erase people in a crowd.

**Test.** `test_intermittent_second_box_duplicates_no_pedestrian`, an expected failure.

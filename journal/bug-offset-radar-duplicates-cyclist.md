# A waiting cyclist is also published as a pedestrian

**Found by** a tester model, on real processes. One pole's radar calls six waiting cyclists pedestrians, and its camera locates them 0.9 m away.
In 26 s, there were 996 false objects per 1,559 positions, and 29 ID changes. Offsets of 0.5 and 0.65 m passed.
[e8fc20c](bug-camera-and-radar-of-one-pole-merge-neighbours.md) made it more frequent: the tester counted 110 and 11 at 843596e.

**Cause,** from reading the code. `separation._has_disjoint_sensors` treats the two labels as two objects from 0.8 m in every direction,
which along a bicycle is still within its length.

**Failed attempt.** A limit of 1.3 m along a known axis, and 1.1 m without one, removed the duplicate at 0.9 m. But a real pedestrian that only the radar sees gives the same detections,
and another tester model found none of 1,200 such positions published at 1.2 m (pedestrian-in-line-with-cyclist-lost). A lost pedestrian is worse than an extra one, so the change was undone.
`test_radar_pedestrian_ahead_of_or_beside_a_cyclist_is_another_road_user` guards that case.

**Test.** `test_offset_radar_duplicates_no_cyclist` is expected to fail: it counts 1,560 false objects in 26 s at 0.9 m, and none at 0.5 m.

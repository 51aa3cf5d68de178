# A new survey displaced a camera's objects

**Found by** a tester model: `commissioning/new-survey-displaces-camera`. After `move-pole` corrected a heading by 13°, objects were 4.9 m off, silently.

**Cause.** The pole converted geographic control points with its own copy of the pose, and the nodes converted back with the site's.

**Fix.** Hello replies state the site's pose, and the camera fits its model again with that. Points in `position_m` move with the pole, as before. If the two kinds then contradict each other, the camera is blind and says so.

| Option | Verdict |
|---|---|
| A note in the output of `move-pole` | The objects stay wrong. |
| Blind on any difference | It abstains although the right answer is known. |
| Always follow the site | It undoes `adopt-corrections` for points from a map that is half a metre off. |
| Follow a difference of over 1 m at a point | Chosen. A smaller survey leaves an error of up to 1 m at the points. A larger adopted correction is undone and must be found again, and the log names the difference. |
| Keep the surveyed pose beside the adopted one | Exact, but it changes the site file. Not built. |

**Tests.** `test_geographic_points_follow_a_new_survey`, `test_pole_learns_its_pose_and_then_a_new_survey` and `test_pole_of_protocol_4_is_served`.

**Cost.** Pole protocol 5, and 28 bytes per hello reply. Nodes still serve versions 3 and 4, but must be upgraded before the poles.

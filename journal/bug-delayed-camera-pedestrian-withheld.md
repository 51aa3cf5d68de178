# The pedestrian of a delayed camera was always withheld

**Found by** a tester model, on real processes. Two 5 Hz cameras of one pole, with delays of 20 and 200 ms, each saw one of two
pedestrians, 1.4 m apart at 42 m. One of them never had an object within 1 m.

**Cause.** The fix for [cameras with different delays](bug-two-cameras-with-different-delays-lose-cars.md) withheld every older token
that matched a newer one. At that range, neighbours match.

**Fix.** A likely token of a track below 3 m/s is no longer withheld for an image of another frame: the order of its tokens does not
matter. In virtual time, the positions without an object within 1 m fall from 200 of 400 to 18; before the regression there were 20.

**Cost.** Both cameras send tokens of slow objects again.

**Still open.** The two pedestrians are still not told apart. If both images are due in the same frame, 200 of 400 positions are missed,
as before the regression. Their distance is within the tokens' stated error, and the pole does not know each camera's field of view.
An attempt kept both tokens if they were over 1 m apart, and neither camera had ever reported anything at the other's bearing. Both
cases then missed 0 of 400. But one pedestrian on a radial path, seen by two cameras that differ by 1.5 to 3°, was listed twice in 200 of 200
results, against 0. No rule can get both right: the test's detections are those of one waiting pedestrian and cameras that differ by 1.9°.
The attempt was dropped; a fix needs each camera's field as an input. `test_adjacent_pedestrians_of_two_cameras_are_both_listed` in `tests/known_issues` shows it.

**Test.** `test_pedestrian_of_a_delayed_camera_is_not_withheld` in `tests/pole/test_sensor_pairs.py`.

# A pole's second camera with low scores erased waiting road users

**Found by** a tester model. One camera scored them 0.7 to 0.9 at 2 or 5 Hz, and another on the same pole 0.3 at 10 Hz. They were absent from
300 of 300 complete results.

**Cause.** The pole removed duplicates only among the images of one frame, so the low tokens were sent between the confident camera's images.
Fusion cannot tell two cameras of a pole apart, and took them for one sensor that mostly denies the object.

**Fix.** The pole also compares a token with a salience under 0.5 with the other sensors' newest images. If one of the same kind
holds the candidate as likely, the token is not sent, and the summary reports it as present.

**Test.** `test_low_scores_of_a_second_camera_erase_no_road_user` in `tests/pole/test_sensors.py`.

**Cost.** Such an object is updated only at the rate of the confident camera. Agents of 0.2.0 keep the bug.

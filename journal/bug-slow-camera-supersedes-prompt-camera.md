# A slow camera superseded a fast one

**Found by** a tester model, on real processes. A 2 Hz camera with 300 ms of delay saw queues start, and a prompt 10 Hz camera saw the
centre. Of 3,530 car positions, 359 were absent or over 2 m off, against 199 before the fix for
[cameras with different delays](bug-two-cameras-with-different-delays-lose-cars.md).

**Cause.** That fix took a track's count of images for its sensor's rate. A car that entered the fast camera's field had the younger track.

**Fix.** Compare the time between each sensor's last two images. Cars that were absent or over 1 m off, in virtual time:

| Prompt camera | Delayed camera | Cars | No order | Count of images | Rate ratio 2.2 | **2.7** | 3.7 |
|---|---|--:|--:|--:|--:|--:|--:|
| 10 Hz, centre only | 2 Hz, 300 ms | 3,530 | 676 | 858 | 676 | | |
| 4 Hz | 10 Hz, 250 ms | 1,390 | 47 | 57 | 94 | 7 | 7 |
| 3 Hz | 10 Hz, 250 ms | 1,390 | 62 | 67 | | 46 | 184 |
| 2.5 Hz | 10 Hz, 250 ms | 1,390 | 76 | 47 | | 89 | 89 |
| 3 Hz | 7 Hz, 200 ms | 1,390 | 43 | 54 | | 15 | 15 |
| 2 Hz | 7 Hz, 300 ms | 1,390 | 107 | 156 | | 119 | 207 |
| 2 Hz | 6 Hz, 250 ms | 1,390 | 77 | 129 | | 72 | 526 |

**Cost.** The 2.5 Hz row is worse. In the 4 Hz row 46 of 200 results are flagged, and 29 in that of 3 and 7 Hz; none was with the count.

**Still open.** A prompt camera that is the slower one. Also, 61 of the 500 central positions of the queues are absent or over 1 m off
(250 with the count); the cause was not examined. `tests/known_issues/test_delayed_cameras.py` shows both.

**Test.** `test_slow_camera_does_not_supersede_new_tracks_of_a_fast_one` in `tests/pole/test_sensor_pairs.py`.

# Two cameras of one pole with different delays lost moving cars

**Found by** a tester model, on real processes. If one detector took 0.15 s longer than the other, 488 of 3,850 cars were missing from complete results.

**Cause.** The pole sent whichever camera had a new image, so the capture times of a car's tokens ran backwards. Fusion has one camera
track per pole, and takes each token for the next step.

**Fix.** A token is withheld while another sensor of its kind holds a better one of the same candidate. A likely token precedes a doubtful
one, then comes one whose track has over twice as many images, then the newer one.

Cars of 1,390 that were absent or over 1 m off:

| Prompt camera | Delayed camera | Before | Newer token first | With the count of images |
|---|---|--:|--:|--:|
| 10 Hz | 5 Hz, 150 ms | 237 | 0 | 0 |
| 10 Hz | 10 Hz, 250 ms | 69 | 0 | 0 |
| 5 Hz | 5 Hz, 200 ms | 35 | 4 | 7 |
| 3 Hz | 2 Hz, 400 ms | 135 | 13 | 13 |
| 5 Hz, 200 ms | 5 Hz, 200 ms | 6 | 6 | 12 |
| 2 Hz | 10 Hz, 300 ms | 66 | 124 | 66 |

The time alone was not chosen, because it made the last row worse and flagged a fifth of its results.

**Cost.** Fusion gets fewer tokens of an object that both cameras see.

**Still open.** If the prompt camera is the slower one and the other lags by 250 ms or more, 4 to 6% of the cars of a dense column at 15 m/s are still absent or over 1 m off.
With 10 Hz beside 7 Hz and 300 ms, none is, but 3% of the results are flagged. `tests/known_issues/test_delayed_cameras.py` shows both.

**Test.** `test_cameras_with_different_delays_lose_no_car` in `tests/pole/test_sensor_pairs.py`.

# Several cameras on one pole

**Problem.** Fusion keeps one camera track per pole and slot, and an upload does not name its sensors. The pole hid this with
rules for which camera's token to send: by rate ratio, by age, and by speed. Noisy cameras still duplicated road users, and
delayed ones lost cars.

Naming the sensor in each token is the complete fix, but changes the pole protocol and every structure that is indexed by
sensor. Three smaller changes removed most of the errors, and the rules for rate and speed.

1. The pole measures each sensor's scatter, and uses it as a floor in its tracker and in the gate between cameras.
2. Fusion treats a token that is older than the pole's previous one as independent, instead of as its next step. The pole
   therefore sends both cameras' likely tokens, unless they fall into one frame. Pedestrians are exempt: with the rule,
   two that different cameras see took longer to separate (25 missed of 400, where the test allows 19).
3. A token that is withheld as a duplicate no longer counts as reported. Its summary bit had kept stray slots alive, which set
   `is_incomplete`.

Missed + false, and flagged results:

| | Before | With 1 | 1, and sending both | 1 and 2 | 1, 2 and 3 |
|---|--:|--:|--:|--:|--:|
| 0.5 m of noise, 3,162 road users | 3 + 163, 1 | 3 + 3, 1 | | | 0, 0 |
| 7 Hz and 0.3 s beside 10 Hz, 1,390 cars | 0, 6 | 0, 6 | 0, 6 | 0, 6 | 0, 0 |
| 10 Hz and 0.25 s beside 5 Hz | | 1 + 0, 0 | 92 + 29, 59 | 9 + 7, 16 | 0, 0 |
| 10 Hz and 0.3 s beside 2 Hz | 73 + 18, 0 | 73 + 18, 0 | 163 + 77, 3 | 16 + 0, 21 | 22 + 0, 22 |

Reporting a duplicate as absent only after five frames, without change 2, took the second row's flags from 6 to 4, and was dropped.

**Wrong guess.** The last row looked forced by the latency, since that camera alone has 44 + 32. The same cameras on two poles
that stand side by side have 1 + 0, so it is not, and it stays a known issue.

**Not resolvable.** Two pedestrians 1.4 m apart, each in one camera, at a range where an uncalibrated camera's error is 1 m.
With a calibration, both are listed.

# With partial uploads, correct poles on adjacent lanes were moved

**Found by** a developer model, as a limit of the [test on past traffic](bug-poles-on-adjacent-lanes-recalibrated.md). Another measured it in virtual time, on 8 sites of 90 s per row.
Two correctly surveyed poles each saw one lane. Their health was sampled every 10 s.

| Sites | With a pole reported as misaligned | Resulting disagreement of the poles |
|---|---|---|
| Each pole also has a blind radar | 7 | 3 to 25 m |
| Each pole also sees a busy pavement, at 0.012 Mbit/s | 7 | 21 to 38 m |
| The same pavements, at 0.8 Mbit/s | 0 | None |

**Cause.** Partial uploads skipped that test, so a correction from a coincidence was accepted. The uploads of a partly blind pole counted as partial at any budget.

**Fix.**

- Every correction needs the same evidence. An object that a pole has not sent counts as occluded. Partial uploads still withdraw no correction, because only one pole sends an object on which two agree.
- The upload of a partly blind pole is complete for its working sensors.
- The occluded tracks of one pair no longer suffice to shift several poles together.
- One pole's objects exclude a pole that seems to have moved only if the two have agreed.

The last two rules each removed one failure among 64 sites with new seeds, at 0.006 to 0.024 Mbit/s.

| 8 sites of each kind | With a correct pole moved or excluded, before | After |
|---|---|---|
| Adjacent lanes, blind radars | 7 | 0 |
| The same, two poles per lane | 2 | 0 |
| Adjacent lanes and pavements, 0.012 Mbit/s | 7 | 0 |
| Parallel streets, 0.024 Mbit/s | 5 | 0 |

All 32 sites with a wrong survey or a knock at such budgets were still reported.

**Failed attempt.** The first version also kept distant pairs out of the refinement until past traffic supported them, as it does for complete uploads. With a quarter of the poles moved by 3 m,
accuracy fell from 92.6 to 82.7. Partial uploads without contradictions are therefore refined at once.

**Cost.** The table has the field world's mean accuracy at 0.25 Mbit/s, for 3 seeds of 15 s in `benchmarks.pole_calibration`. It includes [the vote for a shift](bug-distant-survey-error-slows-calibration.md).

| Fault | Before | After |
|---|---|---|
| None | 91.6 | 91.2 |
| A quarter of the poles move by 3 m | 91.2 | 91.2 |
| Half of them | 86.2 | 86.5 |
| All turn by 5° | 83.8 | 84.1 |
| A quarter are 300 ms late | 89.6 | 90.0 |
| A quarter move by 30 m | 83.6 | 80.9 |

A move of 30 m is reported after a median of 3.2 s instead of 2.7 s. With 8 more seeds and no fault, mAP stayed at 97.0, and accuracy fell from 92.7 to 92.2.

**Another error.** In 1 of 3 runs of the script of [healthy-poles-recalibrated](bug-healthy-poles-recalibrated.md) with this change, one of 16 correct poles was turned by 93.5°, without any shift.
The same pole was turned in 1 of 5 runs without the change. Each cluster had about one core. The cause was [a queue that matched moving traffic](bug-queue-turns-correct-pole.md).

**Tests.** `tests/fusion/test_partial_uploads.py`.

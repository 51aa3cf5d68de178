# With partial uploads, correct poles on adjacent lanes are moved (open)

**Found by** a developer model, as a limit of the [test on past traffic](bug-poles-on-adjacent-lanes-recalibrated.md). Another measured it in virtual time, on 8 sites of 90 s per row.
Two correctly surveyed poles each saw one lane. Their health was sampled every 10 s.

| Sites | With a pole reported as misaligned | Resulting disagreement of the poles |
|---|---|---|
| Each pole also has a blind radar | 7 | 3 to 25 m |
| Each pole also sees a busy pavement, at 0.012 Mbit/s | 7 | 21 to 38 m |
| The same pavements, at 0.8 Mbit/s | 0 | None |

**Cause.** Partial uploads refute nothing, so a correction from a coincidence is accepted. The uploads of a partly blind pole count as partial at any budget.

**Fix.** None was attempted.

**Test.** `test_adjacent_lanes_with_partial_uploads_keep_their_survey` is expected to fail, for the first two rows.

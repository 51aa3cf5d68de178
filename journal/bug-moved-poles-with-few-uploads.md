# With few uploads, a moved pole is named late, or a healthy one is (open)

**Found** by a developer model. The scene is that of `with_few_uploads`: nine intersections at 0.25 Mbit/s per 100 poles, where a quarter of the poles move by 3 m and 5° at once. They are judged 8 s later.

**Failed attempt.** Most misses have no knock, so I lowered the log-odds from which a jump is applied. That trades one error for the other.

| Seeds 9000 to 9059, with 540 moved poles | Moved and not named | Healthy and ever named | Runs with either |
|---|--:|--:|--:|
| 6.5 (kept) | 13 | 4 | 14 |
| 5.0 | 10 | 7 | 13 |

**What remains.** Twelve of those 14 runs were repeated for 40 s. Every pole that had moved alone was then named. The wrong names that lasted were at intersections where two to four poles had moved, and their jumps were not all seen.
Traffic shows only relative poses, so it cannot decide those, and the poles were marked as ambiguous. One healthy pole of an unmoved intersection was reported for 11 s, with a heading error near the limit of 2.5°, and was not excluded.

Both rows were measured with a draft of [the change to a neighbour's matches](bug-neighbours-lane-joined.md#range-errors-with-a-wrong-survey) that also applied to feature tokens. The shipped code leaves 12 moved poles unnamed and names 3 healthy ones, in 13 runs.

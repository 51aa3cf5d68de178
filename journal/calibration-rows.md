# The calibration problems K22 to K29, rerun

Most had been fixed since they were listed. The scenes are seeds 100 to 111, which no tuning has used, with [the test of single sensors](single-sensors-and-repairs.md) in place.

| Row | Scene | Result | Verdict |
|---|---|---|---|
| K22 | A survey a lane off, on queued streets | 12 of 12 found, in 10 to 42 s | The regression is fixed. |
| | On occluded streets | 10 of 12 in 90 s | Open, as `occluded_street`. Results are `unverified`. No new attempt. |
| K23 | A large survey error, a late pole, slow pedestrians | The tests with the deadlines of 0.3.0 pass: 3, 13 and 30 s. | Fixed; only their own seeds were run. |
| K24 | Masked detectors | No pole excluded in 12 scenes of 60 s | Fixed. |
| K25 | Noise from the start | 12 of 12 excluded, in 6 to 51 s | Fixed. |
| | Other traffic in the same lanes from the start | 5 of 12 excluded in 60 s | Open, as `other_traffic`. No new attempt. |
| K26 | All poles become late at once | `latency_that` still fails. | Open. No new attempt. |
| K27 | One of two poles is 1.9 m off | Both are reported, and results are `unverified`, in 12 of 12. | Fixed. Two poles cannot show which is wrong. |
| K28 | A common heading error | `common_heading_error` still fails. | Open. The poles are doubtful meanwhile. No new attempt. |
| K29 | A lone pole turns by 5° | 12 of 12 corrected to within 0.2° | Not reproduced. |
| | Two of four poles become 0.3 s late | Both are excluded, and never a healthy one, in 12 of 12. | Not reproduced; the budget of 0.25 Mbit/s was not run. |

## Why other traffic is not found

The other intersection of `other_traffic` has the same signal timing, so its queues match, and so do their departures. On seeds 100 to 107, five poles were verified within 10 s, and only one was excluded at 60 s.
In the other three, the agreement of moving road users reached its minimum, but the evidence of misses stayed at 2 or less, against a threshold of 7. The likely cause is that matches of standing vehicles erase it. No fix was tried.

## The claims without a test

Each was run on new seeds from 300, after [the test of lone poles](bug-lone-pole-turned-sensor.md) was added.

| Claim | Result | Verdict |
|---|---|---|
| A wrong survey causes duplicates until it is found. | A shift of 65 m in a crowd is found after 2.5 to 5 s. | A limit |
| That pole is readmitted for 5 s. | In none of 12 scenes of 40 s | Not reproduced, and removed. No change was aimed at it. |
| A healthy pole is excluded beside two late ones. | In none of 12 scenes, with 0.3 to 1 s | The same |
| A 5° turn of a lone pole is missed. | 12 of 12 are corrected within 0.5 s. | The same |
| Ghosts beside most vehicles exclude their pole. | With 80%, 3 of 3 scenes with echoes, and 1 of 3 with trailers | Open, as `ghosts_beside_most`. A sensor that turns in a shared view gives the same tokens. No attempt. |
| A turned sensor's road users are unobserved at the wrong position. | Reproduced | [Fixed](bug-turned-sensor-hides-road-users.md) |
| Learned coverage is lost at a restart. | Reproduced for replicas and for agents | Open, as `learned_coverage`. It errs on the safe side. [Attempts](bug-learned-coverage-lost-at-restart.md). |

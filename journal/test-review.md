# Review of the tests that changed after 0.2.0

A reviewer model that wrote none of the fixes read the changed lines of existing tests, checkers, Spin models and the simulator, and compared each test that left
`tests/known_issues` with its replacement. The simulated traffic, sensors and radio are unchanged. Changes that are not listed here were as strict as before, or stricter.

| Change | Verdict |
|---|---|
| `check_agreement` and `check_plans` excused differing plans and revisions after several faults. | Weaker, and restored. One scripted and 16 of 3,000 random schedules fail: known issues `forgotten_epoch` and `learned_late`. |
| A result of a returned disk may read 410 instead of 503 while that node is down. | Weaker. The test now [demands 200](bug-returned-results-have-one-copy.md). |
| P6 required overlapping views. | A narrower promise; restored. |
| The floor of two grants in three frames needed 0.1 Mbit/s per 25 intersections, and two planner tests had 2 more bytes. | Restored with the 8-byte tag: 0.09 Mbit/s and the earlier sizes. |
| Pair routing at 0.03 Mbit/s was checked either in one given frame, or in each of 60. | The test now does both. |
| The tests of nonces and tags demand different keystreams and a forgery probability, not different headers and a rate limit. | The same properties. With two tag lengths, the bound assumes at most 400 restarts of a replica, as the manual says. |
| The ten-year test took the tag lengths from constants. | Weaker, and restored: it measures both in sent datagrams. |
| Copied datagrams start 6 s later, and their address may get grants besides the pole's. | Looser there, but outcomes must equal a reference run. Copies from the start have their own tests. |
| Two planted faults are found with the witnesses off, and those of a foreign history with the epochs' checksum off. | Kept: a second safeguard hides them. With witnesses, 40 and 60 schedules showed no violation. |
| The runner's test encoder has salience 0.4, not 1. | Kept. With 1, the agent reports its constant tokens as unreadable, which they are. |
| The size of an outage's files omits the padding of votes. | A cost of aligned votes; kept. |
| `clocks.pml` takes the poles to be right; joint rounds in `epochs.pml` are searched only until one fails. | New assumptions, which the models state. |
| An excluded sensor must be `BLIND`, not `UNUSED`. | Stricter: its results must be flagged. |
| The two virtual tests of a former member pass `retiring_nodes` in their permits. | Kept. The command does the same, which a test on real nodes checks. |
| Five seeds of unmarked snapshots followed an assertion that is expected to fail, so they never ran. | They now have their own test. The last three fail; 71000007 and 71000565 pass. |
| The refusal of a third bundle is tested after a restart of all nodes. | Kept. Only a restart lets a primary forget a pole, and the case without one has its own test. |
| `sparse_noisy` has three other cases. | Stricter: each is a strict expected failure, and the two earlier seeds must pass. |
| The audit's `check_blindness` accepts MQTT's `incomplete`. | Only for incomplete results. It now also rejects `result` without a recent complete one, and has a planted fault. |
| The replay of a removed intersection must continue only past outages of another layout, not past served frames. | Weaker. The earlier demand is an expected failure, under `forgotten_epoch`. |
| `adjacent_lanes` has another site, and `comes_into_view` is gone. | Kept. Their earlier cases must now pass, with the same seeds and limits. |
| Virtual sites have IPv4 addresses instead of host names. | Kept. The simulated radio always charged IPv4 headers. |

## Tests that had become weaker before 0.2.0

| State | Tests |
|---|---|
| Restored | A weak camera's pedestrian (T4), added intersections (T8), two planted faults (T10), the full-disk remedy (T11), the third member's votes (T17), latency from pedestrians (T21), the model with one wrong clock (T22) |
| Restored as expected failures | Erased results (T1), overloads (T2, T15), three intersections (T5), whole intersections (T9), a busy standby (T16), pedestrians' priority (T18), variances (T20), surface bias and field of view (T21) |
| Partly restored | A faulty pole excuses no false abstain, but evidence may be 300 or 900 ms old (T7). Accidents still excuse P1 (T13). Half of the audit's scenarios use the default client (T14). |
| Not restored | P1 in an overload and for 6 s after a return (T3), a frozen view within three frames (T6), expiry with two wrong clocks (T12), no Prepare from a lagging standby, which sends 10 (T17), two deleted planner tests (T19), 25 dB at the lowest dense rate (T20), the other small limits of T22 |

No fix has been tried for T16, T20 or T21.

# Review of the tests that changed after 0.2.0

A reviewer model that wrote none of the fixes read the changed lines of existing tests, checkers, Spin models and the simulator, and compared each test that left
`tests/known_issues` with its replacement. The simulated traffic, sensors and radio are unchanged. Changes that are not listed here were as strict as before, or stricter.

| Change | Verdict |
|---|---|
| `check_agreement` and `check_plans` excused differing plans and revisions after several faults. | Weaker, and restored. One scripted schedule fails: known issue `forgotten_epoch`. |
| A result of a returned disk may read 410 instead of 503 while that node is down. | Weaker. The test now [demands 200](bug-returned-results-have-one-copy.md). |
| P6 required overlapping views. | A narrower promise; restored. |
| The floor of two grants in three frames needs 0.1 Mbit/s per 25 intersections, not 0.09. Two planner tests have 2 more bytes. | A cost of the longer tag; kept. |
| Pair routing at 0.03 Mbit/s needs three receivers in over half of 60 frames, not in one given frame. | Kept, since the rule is also checked in every frame. |
| The tests of nonces and tags demand different keystreams and a forgery probability, not different headers and a rate limit. | The same properties. |
| Copied datagrams start 6 s later, and their address may get grants besides the pole's. | Looser there, but outcomes must equal a reference run. Copies from the start have their own tests. |
| Two planted faults are found with the witnesses off, and those of a foreign history with the epochs' checksum off. | Kept: a second safeguard hides them. With witnesses, 40 and 60 schedules showed no violation. |
| The runner's test encoder has salience 0.4, not 1. | Kept. With 1, the agent reports its constant tokens as unreadable, which they are. |
| The size of an outage's files omits the padding of votes. | A cost of aligned votes; kept. |
| `clocks.pml` takes the poles to be right; joint rounds in `epochs.pml` are searched only until one fails. | New assumptions, which the models state. |

## Tests that had become weaker before 0.2.0

| State | Tests |
|---|---|
| Restored | A weak camera's pedestrian (T4), added intersections (T8), two planted faults (T10), the full-disk remedy (T11), the third member's votes (T17), latency from pedestrians (T21), the model with one wrong clock (T22) |
| Restored as expected failures | Erased results (T1), overloads (T2, T15), three intersections (T5), whole intersections (T9), a busy standby (T16), pedestrians' priority (T18), variances (T20), surface bias and field of view (T21) |
| Partly restored | A faulty pole excuses no false abstain, but evidence may be 300 or 900 ms old (T7). Accidents still excuse P1 (T13). Half of the audit's scenarios use the default client (T14). |
| Not restored | P1 in an overload and for 6 s after a return (T3), a frozen view within three frames (T6), expiry with two wrong clocks (T12), no Prepare from a lagging standby, which sends 10 (T17), two deleted planner tests (T19), 25 dB at the lowest dense rate (T20), the other small limits of T22 |

No fix has been tried for T16, T20 or T21.

# Review of the tests that changed after 0.2.0

A reviewer model that wrote none of the fixes read the changed lines of existing tests, checkers, Spin models and the simulator, and compared each test that left
`tests/known_issues` with its replacement. The simulated traffic, sensors and radio are unchanged. Changes that are not listed here were as strict as before, or stricter.

| Change | Verdict |
|---|---|
| `check_agreement` and `check_plans` excused differing plans and revisions after several faults. | Weaker, and restored. One scripted and 16 of 3,000 random schedules fail: known issues `forgotten_epoch` and `learned_late`. |
| A result of a returned disk may read 410 instead of 503 while that node is down. | Weaker. The test now [demands 200](bug-returned-results-have-one-copy.md). |
| P6 required overlapping views. | A narrower promise; restored in the table of promises. |
| The floor of two grants in three frames needed 0.1 Mbit/s per 25 intersections, and two planner tests had 2 more bytes. | Restored with the 8-byte tag: 0.09 Mbit/s and the earlier sizes. |
| Pair routing at 0.03 Mbit/s was checked either in one given frame, or in each of 60. | The test now does both. |
| The tests of nonces and tags demand different keystreams and a forgery probability, not different headers and a rate limit. | The same properties. With two tag lengths, the bound assumes at most 400 restarts of a replica, as the manual says. |
| The ten-year test took the tag lengths from constants. | Weaker, and restored: it measures both in sent datagrams. |
| Copied datagrams start 6 s later, and their address may get grants besides the pole's. | Looser there, but outcomes must equal a reference run. Copies from the start have their own tests. |
| Two planted faults are found with the witnesses off, and those of a foreign history with the epochs' checksum off. | Kept: a second safeguard hides them. With witnesses, 40 and 60 schedules showed no violation. The peers' memory of later writes is off only for `copies are not recognized`, which it hides in 200 schedules. |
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

## Second review

Another reviewer model, which wrote none of these tests, read the removed lines and their replacements in all 92 files that this command lists with a deletion:

```sh
git diff --numstat -M 0a1ea26 843596e -- tests audit spec src/polefuse/simulation src/polefuse/evaluation
```

They are 58 in `tests`, 18 in the simulator, 11 in `audit` and 5 in `spec`. No file was deleted, and none in `evaluation` changed. It also read the statements that were inserted into existing
test functions, and the lines that tests lost after 0e636f7. It read the Spin models without running them. Commits after 843596e are not covered, and no second reader has checked its own edits.
It agrees with the verdicts above on those files, except as follows. Tests that were both added and changed between 0a1ea26 and 0e636f7 had only the first review.

| Change | Verdict |
|---|---|
| The peer protocol's fingerprint used the legacy pole version, so no later pole protocol could change it. | Weaker, and restored. Only version 4 is exempt. |
| The NTCIP standby was tested only with a token, which is not the default. | Weaker, and restored. Both cases run. |
| The size of an outage's files omits any amount of padding. | Weaker. The padded vote files, of 186 kB, must now be within one block of their size after an outage of 10 s. |
| `test_adapter_metrics_need_a_token` no longer refuses a loopback client of an adapter that has no token. | Kept. The old demand contradicted the standby's test of 0.2.0, which reads those metrics. Remote clients and wrong tokens are refused in 12 cases. Local users can read the metrics unless a token is set. |
| `dozen_tokens` must pass at 0.011 Mbit/s, and is expected to fail at 0.010. | As strict: the old input and assertion remain. The margin is small. Of 250 results, 172 have a needless flag at 0.0105, one at 0.0115, and none at 0.012 to 0.016. At 0.011, three lack a car without a flag. |
| `DetectorCluster` warms up for 230 frames instead of 130, at long hello periods and if some poles do not run. | Kept; [the old tests were wrong](bug-restart-complete-before-poles-return.md). At 130, 13 cases fail, all on `is_incomplete`. Those that count errors stay within their limit. |
| `is_incomplete` ends 13 frames after a truncation, not 3. | Kept. The omitted objects are unconfirmed until then, and the test demands the flag for 10 frames. |
| Six audit scenarios and the random schedule follow two replicas. | Kept. The audit's recorder still compares all three. |
| A released site's history is read from its first expected frame. | The same frame for 0.1.0. |

## Tests that had become weaker before 0.2.0

| State | Tests |
|---|---|
| Restored | A weak camera's pedestrian (T4), added intersections (T8), two planted faults (T10), the full-disk remedy (T11), the third member's votes (T17), latency from pedestrians (T21), the model with one wrong clock (T22) |
| Restored as expected failures | Erased results (T1), overloads (T2, T15), three intersections (T5), whole intersections (T9), a busy standby (T16), pedestrians' priority (T18), variances (T20), surface bias and field of view (T21) |

The second reviewer examined the others:

| Check | Outcome |
|---|---|
| P1 in an overload, and after a node's return (T3) | Restored. `test_node_fault_among_overloaded_workers_is_on_time` demands the first. `test_fault_soon_after_the_return_of_another_node_makes_nothing_late` passes 1 and 5 s after a return, at round trips of up to 60 ms, in virtual time. |
| A frozen view within three frames (T6) | Restored for its tokens by `test_frozen_view_is_fused_once_and_is_reported`. With `dense` it demands that no token is fused twice, and allows four frames: the last good view needs two grants, and the build with bounds checks gave the second a frame later. Recovery takes 11 frames at a small budget; the test allows 20, and the old one allowed 70. Demanding the report in three frames was wrong, since a working 2 Hz camera repeats a view for five. `test_view_that_repeats_for_long_is_frozen_and_no_evidence` fixes that limit at 600 ms. |
| Evidence of at most 200 ms (T7) | Restored by `test_evidence_of_10_hz_sensors_without_latency_is_at_most_200_ms_old`. Such ages are multiples of 100 ms, so the audit's "under 300" is the same limit. It is wrong for slow or delayed sensors, whose exact ages that file tests. |
| Expiry with two wrong clocks (T12) | Restored. The tolerance hid [a bug](bug-forward-step-expires-results-early.md), which is fixed, and the checker has none any more. |
| Accidents excuse P1 and rereads (T13) | Restored for wrong clocks; 79 such schedules pass. Only two or more lost disks excuse them, because a sector must then withhold frames whose votes are gone. The register's accident schedules demand convergence after the remedy. A gap remains: the virtual subscribers stop rereading at the first 503, so later frames are not compared. With that stop removed in seven schedules, the first unreadable result was one from just before two disks were emptied, and six had none. |
| The default client in the audit (T14) | Settled. Half of the scenarios and the random schedule use it, and the rest are as before. |
| No Prepare from a lagging standby (T17) | Wrong since the [two-step takeover](two-step-takeover.md), whose first Prepare is a query. The test now demands that all of them go to the third member, at most one per pause, and that nobody promises. |
| Planner tests (T19) | The unspent budget is restored for `compact`. With `dense`, the limits add up to 89% of it, but a window's limit is no longer what a pole sends: `test_ample_budget_gives_repeatable_grants_and_is_mostly_unspent` applies the same 50% to sent bytes. The novelty range no longer exists, and `test_token_out_of_range_or_without_a_position_is_not_sent` tests its successor. The order of close times is restored for the mean; the default radio's median is now as early as a perfect one's. |
| 25 dB at the lowest dense rate (T20) | Never weaker. Both versions test 80 bytes. The rate of 64 was added later, and must be within 6.22 dB of that. |
| Small limits (T22) | The 99.8th percentile of braking is restored on straight paths; curves raise it to 4.69 m/s². The primary must return by 8.3 s, not 9; 8 s contradicts its [warm-up](node-return.md). The memory test's 72 samples span the same 36 s as 12 did. Without `O_DSYNC`, a planted fault, nodes stop, so the test demands a violation instead of 80 rereads. |

At the time of the first review, no fix had been tried for T20 or T21.

# Review of the wrong answers of release 0.3.0

A model that wrote none of the fixes read the tests, the journal and parts of the code for each row
under "Wrong answers" in the README of 0.3.0. A row may end in three ways: it is fixed; the input cannot decide it, and a
field of the result says so; or the sensor forces it, as a bound or a reference filter shows, and `status` names that sensor.
A looser test, a caveat, a line in `status` or an internal value ends no row.

"Fixed" means that the row's test now passes with its old assertion, or, for a large correction, with that assertion after
the proposal is accepted. New seeds were tried only where a count is given. The counts were measured while
fusion was still changing.

A [second review](#second-review) followed the next fixes, and its verdicts take precedence.

## Verdicts

| Verdict | Rows | Evidence |
|---|---|---|
| Fixed | `adjacent_queues`, `distant_crosswalk`, `not_withdrawn_beside`, `turned_at_startup`, `chance_matches`, `small_turn`, `restart_during_a_radio_outage` | The old seeds pass. A property test limits what traffic can move to 1.5 m. |
| Fixed, once found | `walk_in_pairs`, `moves_soon_after`, `reversed_pole`, `distorted_pole` | The pole is excluded or doubtful, and agrees to 0.6 m after the acceptance. `moves_soon_after` is checked 30 s after the move instead of 12. |
| Fixed | `starting_car_that_one_pole`, `noisy_head_on`, `close_stop` | Also on new seeds: 12 of 12 starts, 12 of 12 noisy collisions, and 18 of 18 at 2 or 3 Hz or with low scores have an alarm. None of 64 stops has one, though the author saw one in 20. Slow collisions with pedestrians were not tried. |
| Fixed | `label_bursts`, `offset_radar`, `both_sensors`, `narrow_lanes`, `two_noisy_cameras`, `lags_by_300_ms`, `enter_the_field` | Two of these had looser replacements. The old assertions hold since the existence model, and are back. |
| Fixed | `nested_counts`, `alternating_owners`, `small_id_shift`, the MQTT note | |
| Said in a field | `not_attributed`, `all_drive_side_by_side`, two wrong surveys of four | The poles are `doubtful`, and none is moved. |
| Said in a field | `touching_a_cyclist`, `opposite_ends`, `three_intersections` | `alternative_class` in 180 of 180 results, and `duplicate_of` in 290 of 290. The adapters keep the call, and the pair has no alarm. The bus has its true class as the alternative. The expected failures for the count and the class remain. |
| Said in a field | `crowd`, `small_budget`, `quarter`, the notes on dead poles and surveys | `is_incomplete` with its area, or an abstain. A dead pole is named after 1.5 s. The survey's case was not repeated on real processes, nor was the loss of 7.6 points in one sector. |
| Forced | `sparse_noisy` | 3.0% are misplaced, against 3.4% with the best reference filter. `status` names the rate and the scatter. |
| No defect | `higher_priority` | Unchanged. No page promises an order of classes, and correcting it gained no accuracy. |
| Partly open | `alarm_after_takeover` | The old graze is fixed, also 1.2 s before the contact. A starting car's alarm is still late: `late_takeover`. |
| Partly open | `8_tokens_for_30`, `dozen_tokens` | The old case of 8 tokens passes, but one at 2 Hz does not. With a dozen, some results lack a car without the flag, and a case that passed in 0.3.0 is flagged needlessly. |
| Partly open | `oversize` | The old cases pass. A width beside another sensor's length is still 2.8 m instead of 4: `ordinary_length_without`. |
| Partly open | `brief_pause` | The pause is fixed. The onset of an extreme overload is not, and has never had a test. |
| Partly open | `decoded_variances` | The 2-byte heading is forced. The speed variance of `dense` at 64 bytes is not. |
| Partly open | `runner_beside` | The two merge in 18% of the results. A field says so in nine of ten of those. |
| Open | `occluded_street` | Its test had become a check that nothing is found. Two of eight seeds are not found in 90 s, and only `status` calls their poles unverified. |
| Open | `hard_start` | Two of 32 have no alarm, as in 0.3.0. The reference filter misses none at one tuning, so it shows no limit. |
| Open | `left_turn` | 9 of 20 turns have a false alarm, down from 19. The reference filter is worse, but the service's own variants reached 4. The sensors meet every requirement, so `status` names none. |
| Open | `adjacent_pedestrians` | Uncalibrated cameras may be unable to decide it, but one pedestrian is absent from 200 of 200 complete results. |
| Open | `surface_bias`, `behind_a_camera` | Both estimators are unchanged. A small cost is no bound, and a visibility of 0.5 is in no result. |
| Open | `survey`, `latency_that` | They cannot be observed, but no result says that a survey is unchecked. |
| Open | `conflicts`, `frequent_second_box`, `misses_and_clutter`, `noisy_group`, `always_mislabels` | Their tests still fail. |

## What the review found

- **Calibration finds faults later than in 0.3.0.** Its tests had lost failing seeds and gained time. After 5 s, a third of the poles
  with a common heading error are reported, where the old test required 90%. A latency of 300 ms among pedestrians at 1.2 m/s took 33 s,
  and at 0.7 m/s it was not found in 120 s. A survey that is a lane off on a queued street is missed in 2 of 8 seeds; one of those
  had 38 false objects per 100 road users. These are the price of fixing `adjacent_queues`, and no result is flagged meanwhile.
- **A correct pole can still be excluded.** That happens if two approaches have cars of equal speed and headway. During the review it also happened
  when three of four poles shifted, and to one of two poles on a seed that the test had dropped. Both cases pass now; the second did so without a fix of its own.
- **Single seeds prove little here.** Unrelated changes to fusion flipped several of calibration's cases in each direction.
- **Starting queues lag at any budget.** This had been attributed to a dozen tokens. One 5 Hz camera with a full budget has a car over 2 m off in 9 of 250 complete results.
- **Coverage fails open while all poles work.** An area that no pole faces, or whose coverage is not yet learned, counts as observed.

## Changed tests

| Change | Verdict |
|---|---|
| Corrections became proposals (`check_reconciliation`) | As strict after the acceptance. Faults of correct poles are sampled twice a second instead of in each frame, but now include `doubtful`. |
| Longer deadlines in calibration's tests | Not justified by the new contract. Two are strict again, and five are expected failures in `test_slow_calibration.py`. Six remain looser without one: knocks at a small budget (25 s for 10), repaired poles (30 for 18), a late pole beside a parallel street (60 for 45), a camera failure (25 for 15), results beside a wrong survey (10 for 3), and a second move. |
| 68 dropped cases of calibration | All were run again, and are restored. Only the slow pedestrians failed, and are an expected failure. |
| Neighbouring intersections no longer settle an attribution | A lost ability, but the result says `doubtful`. |
| `DetectorCluster.read_outcome` | Sound. It clears a flag only if poles that the test never starts are its sole cause, which makes "listed or flagged" stricter. No test of that class reads the flag around it, except those of coverage itself. |
| Feature tokens that are barely likelier real than false | The expected answer is reversed, because that promise was withdrawn. |
| Position error of hard starts, and abstains at a small budget | Their limits were looser than the results of 0.3.0. They are now 2 m and 7. |
| Misplaced objects at 3 Hz | The limit of 3.1% stays slightly looser than the 2.94% of 0.3.0. The service has 2.98%, four observations more in 9,363. |
| Decoded variances of `compact` | The added position error is checked to 20% only in the codec's test. At 4 to 8 bytes it is up to 27% below the stated one, which errs on the safe side. |
| Object IDs, alarms, detector input, the size of a column header | As strict or stricter, or a consequence of a new format. |

## Second review

Another model, which also wrote none of the fixes, judged the rows that had stayed open. It used the same three endings. No person has reviewed this.

| Verdict | Rows | Evidence |
|---|---|---|
| Fixed | `stays_doubtful` | The old assertion holds. On real processes, an excluded pole stayed excluded through three failovers and a restart of all nodes, with no traffic to find it again. |
| Fixed | `runner_beside`, `frequent_second_box` | The old limits hold. On five new seeds each, 1 of 700 results merged the two, and none of 950 had a second object. |
| Fixed on the test's seeds | `noisy_group` | Ten new seeds lack 1.3% of the pedestrians. That is better than the earlier 2.1%, but above the test's 1%. |
| Fixed | `reported_and_recover`, `settled_intersection`, `surface_bias`, `ordinary_length_without`, `starting_queue` at a full budget, two cases of `incomplete_flag`, a lone pole's uploads after a takeover | The old assertions hold. New seeds were not tried. |
| Fixed | `another_approach` | Five new seeds pass. The review found a variant with opposite approaches, which is [fixed too](jumps-and-survey-status.md#opposite-approaches). |
| Fixed | The note on failovers and weak detections | It has tests now. After a restart of all replicas, the weak standing car is still slow. |
| Said in a field | `shifts_all_poles`, and a constant common latency | No token depends on them. `survey_status` is at best `relative`, whose meaning excludes them. Healthy results have the same value, so no adapter can take a safe side. |
| Said in a field | `touching_a_cyclist`, `opposite_ends`, `three_intersections`, `dense_crowd` | Unchanged. |
| Said in a field | What only an excluded pole sees | Results name the pole, and three quarters of the missed road users lie in the unobserved area. The rest are in `unverified` results, which place no call. |
| Open, with a failed attempt | `queued_street` | `unverified` does not end it: 0.3.0 reconciles all 8 sites, and this version finds 4. [Attempt](jumps-and-survey-status.md#proposals). |
| Open, with a failed attempt | `occluded_street` | It is much better, not worse: 12 of 13 seeds are found in 90 s, and 0.3.0 reconciles 2 of the first 9. Lower thresholds left the rest. |
| Open, with a failed attempt | `latency_that` | A step on all poles at once shows in their own views, so the input can decide it. [Attempt](bug-unobservable-pole-errors.md). |
| Open, with a failed attempt | `pedestrians_alone`, `common_heading_error` | [Attempts](jumps-and-survey-status.md#proposals). |
| Open, with a failed attempt | `conflicts`, `left_turn`, `hard_start`, `late_takeover` | [Attempts](one-hazard-model.md), with a patch. None shows a bound. |
| Open, with a failed attempt | `dozen_tokens`, `behind_a_camera` | [Attempts](learned-second-boxes.md#what-failed). |
| Open, with a failed attempt | `misses_and_clutter`, `always_mislabels` | [Attempts](learned-second-boxes.md#other-open-issues). The car that is listed again on site 71002 is a new failure, and has none. |
| Open, with a fix that was not shipped | `decoded_variances` | [A corrected copy](learned-second-boxes.md#other-open-issues) passes, but changes the hash of a released bundle. |
| Open, with only an attempt from before 0.3.0 | `adjacent_pedestrians` | [That attempt](bug-delayed-camera-pedestrian-withheld.md) needed each camera's field of view, which sensors can now declare. Nobody has tried it since. |
| Open, with a failed attempt | `masked_detectors` | [Cause and attempt](jumps-and-survey-status.md#opposite-approaches), which also found `noise_from_the_start`. |
| Open, with no attempt | `late_pole_beside`, `large_survey_error` | The review added their tests. Both passed in 0.3.0. |
| Fixed after the review | `each_image_twice` | Its test moved to `tests/camera/test_image_checks.py`. |

No further row is forced by a sensor, since none has a bound or a reference filter. Most open rows give complete results that are wrong. With `masked_detectors`, results name the pole.

### What it found

- **A mask can exclude a correct pole, without any fault.** Three exact detectors that are masked to their own approaches suffice, in three of nine seeds. The pole becomes `inconsistent`, as in 0.3.0.
  The two random scenes with an excluded correct pole, seeds 3099 and 3135, have masks and the same flag.
- **A blind zone places no call for up to 300 s** if its sensors declare no field of view and all poles work. Results mark the area as provisional, but NTCIP waits for `no_activity_s`. The guarantees now say so.
- **While a pole is impaired, zones without recorded traffic call constantly,** even if three working poles face them. After a restart of all nodes, that is every zone until its next road user.
- **Both checkers raised a false alarm after a power failure.** Their final reread stopped at the lost gap, so `polefuse run` and the audit reported P3 as broken. Both now continue.
- The standing car with a score of 0.5 that made a real video's results incomplete did not reproduce with synthetic detections. Later changes ended it in that video, and it has no test.

### The arguments of the fault model

| Entry | Verdict |
|---|---|
| The last result | It holds. A proposer's vote without a proof equals a lost proposal, and the code's conditions for writing at once are those that the page lists. But writing at once above 24 ms or 44% of load is a choice for the deadline, not a necessity. The sizing guide's load, 28 to 36%, is below that. |
| `wrong_clock` | It holds for a pole's first hello, if the pole has no time source of its own. Not reserving the bytes is a choice, so the row stays. |
| `derive` | It is true that a member can forge its poles, but the test is about a node that is no member, and keys per sector would fix that. There is no pair of runs and no attempt, so the row stays. |
| `many_addresses` | An attacker on the path can deny service anyway. One who can only listen and send could be told apart by a proof of the address, so the row stays. The page no longer implies that no remedy can exist. |

### On real processes

Three nodes ran 2 to 12 intersections on five shared cores, at f3b755e7, again after the changes to existence and load, and in part at d97b0011.
A recorder kept what every node streamed, and compared the rereads byte for byte. Systemd and its timer were not run, only their commands.

| Promise | Tried | Result |
|---|---|---|
| A power failure loses no result among near members | 30 kills of all nodes, most just after a delivery. One node then stayed down, or had an empty or older disk. | Every result of the last second reread identically. The page cache survived these kills. |
| The same, without unsynced writes | Three audited runs with `power_loss`, and an empty, stale or corrupt disk | P2 and P3 held. One run beside another cluster had 8 late outcomes, long after its faults. |
| A single fault makes nothing late | `audit/scenarios/disks.toml`, seed 8812 | 76 of 6,000 were late while another cluster started on the same cores, at up to 654 ms. Alone, none was, and the slowest took 194 ms. |
| Released data opens whole | A site and its backups from 8723e83, twice | All results reread identically. |
| New credentials, and late volumes | A restore without one node, its return, and an import of three volumes, twice | That node's first answer to an old token was 503. The import brought back every delivered result. |
| Retention is "at least" | 15 s, across a restart of all nodes and with a stale node alone, once | Nothing expired early or came back with other bytes. |
| Calls continue | A waiting pedestrian whom each of four poles detects in 70% of the images; 12 node kills and four restarts of all | The call never dropped. |

## Third review

Another model, which wrote none of the fixes, judged the rows of release 0.4.0 at 595a961e, and compared new seeds with 8e5d2e8b. No person has reviewed this.

| Verdict | Rows | Evidence |
|---|---|---|
| Fixed | `decoded_variances`, the shared view of `dozen_tokens` | The old assertions hold, and `test_codec.py` is stricter. New seeds were not tried. |
| Said in a field, with the safe side | `frozen_still_street` | A camera without noise gives the input of a frozen one. It is now blind after 9 s, so its zones call. The price is constant calls on a still street, and no physical camera was tried. |
| Said in a field, with the safe side | The blind zone without a call for 300 s | Unknown coverage now calls at once. Nine reproductions and the corridor set the old delay, since their empty zones would call. |
| Fixed for the ranking only | `faint_jaywalker` | The old assertion holds. Only 13 of 28 such conflicts are listed, which has [failed attempts](counts-and-conflicts.md#poorly-seen-pedestrians). It stands as a limit, with no test and no bound. |
| Open, reduced | `near_corner_of_long` | On seeds 4811 to 4826, 2 scenes exceed the test's limits, down from 5. Seed 4815 is unchanged, with 338 false and 288 missed of 2,018. Seed 4812 is a regression, from 1 error to 109 false and 210 misplaced of 2,310. |
| Open, reduced | `mirrored_headings` | Its test checked only the last frame. On six new seeds, the car faces backwards for 1.1 to 4.8 s, and at 1.5 m/s for over 7 s. |
| Open, reduced | `always_mislabels` | On seeds 4811 to 4890, 6 of 7,360 results list the pedestrian twice, down from 20. |
| Open, reduced | `adjacent_pedestrians` | It is fixed where fields of view are declared. Otherwise no field says so, and the [remaining idea](last-wrong-answers.md#adjacent-pedestrians) was not tried. |
| Open, with a new failed attempt | `nine_of_ten`, `misses_and_clutter`, `behind_a_camera`, `behind_a_bus` | [Attempts](last-wrong-answers.md). That for `behind_a_bus` ran on recorded results, and not on the test's scene. |
| Open, with only the earlier attempts | `occluded_street`, `latency_that`, `late_takeover`, `common_heading_error`, the other cases of `dozen_tokens` | The [second review](#second-review) links them. |

Thirteen rows remain, and none has one of the three endings. Each has an attempt in the journal. The first three of the reduced rows had been recorded as fixed, because their old seeds passed.

### Cases that had become expected failures

| Commit | Did it hide more than its row stated? |
|---|---|
| 85b19183, the shared view | No, but the case that still passed was luck. Five of nine budgets from 0.011 to 0.025 Mbit/s had needless flags, in up to 57 of 200 results. The cause was an excluded correct pole, which the row did not say. |
| b0f72925 and 8e5d2e8b, the near corner | **Yes.** The row said one heading in 1,377, and only with bounds checks. In the ordinary build, 4 of seeds 0 to 9 failed, with up to 8% false objects and false alarms, in results without a flag. |

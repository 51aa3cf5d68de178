# Jumps in a pole's own view, and what a result says about its surveys

## Problem

[Bounded corrections](bounded-calibration.md) stopped moving correct poles, but left regressions against 0.3.0. With a wrong survey, 19% of
the road users were missed instead of 9%. When all poles turned by 5° at 0.25 Mbit/s, accuracy was 57 to 67 instead of 87. Many test deadlines had
been loosened, a restart of all replicas lost the faults, and no result said that a survey was unchecked.

Scenes below are the first 30 of each group of the random-intersection suite from seed 2000, run in one process with agents, planner, replicas
and 10% loss. The knocked and the wrongly surveyed ones were also looked at while tuning, so they are not new seeds.

## Where the missed road users are

| Wrong survey, never accepted | Scenes | Points of missed, before | After |
|---|---|---|---|
| The pole is excluded, and no other pole sees them | 19 | 9.4 | 9.5 |
| Two poles are tied, so one of them misplaces its objects | 7 | 6.0 | 4.4 |
| No proposal: two poles share no road users, or the error is about 2 m | 4 | 3.7 | 3.7 |

So no defect lost them. The first row is the price of the rule that traffic never moves a pole by more than 1.5 m: 0.3.0 fused such a pole at
its proposed pose. Of the 17.6% that remain, 13.2 lie in the result's unobserved area. All but 0.01 of the rest are in `unverified` results.
Some of those lie outside the unobserved area although a pole is excluded, since another pole usually sees that cell.

| Option for a tie | Error in three scenes of 2.1 to 3 m | In four of about 5 m | Verdict |
|---|---|---|---|
| Both keep their accepted pose. | 34, 100, 92 | 67 to 117 | Before. |
| Each moves up to 1.5 m to the middle. | 10, 3, 12 | 101 to 112, and twice the misses | It is the best for small ties, but breaks the tests that a correct pole moves under 1 m. |
| Each moves up to 0.95 m, and only if they are within 3 m. | 9, 35, 58 | Unchanged | Chosen. |

## Knocks

The old test compared a pole's sightings with its own of the previous 2 s. At a small budget the planner spreads the objects over the poles, so
a pole rarely sends one twice in that time. The table gives the share of poles corrected after all turn by 5° at 0.25 Mbit/s, on two
tuning seeds of 64 poles. Each row adds to the previous one.

| Change | Corrected, % | Remark |
|---|---|---|
| Before | 28, 23 | |
| A landmark is the slot plus the pole's mean offset from it, for up to 6 s after the pole sent it. Three concurrent trials replace the held comparison. | 80, 72 | At 20 Mbit/s it fell from 91 to 78. |
| Skip unlikely tokens, and learn each pole's share of novel sightings. | 75, 75 | 86 at 20 Mbit/s. It ran 0.85 fits per pole and second. |
| Decide whether to fit from a linearized gain, not only from lost matches. | 86, 73 | 0.25 fits. A turn of 5° leaves most matches, so the old trigger was the wrong one. |
| Start a trial at every upload, and let other poles add up to 8 instead of 5. | 92, 89 | 100 at 20 Mbit/s. A trial that mixed sightings from before and after was the usual miss. |

A latency step is one more motion of the same fit. It is never applied, and needs a witness. It is found within 2 s for about 60% of the poles at
20 Mbit/s and 30 to 55% at 0.25, against none before. The others have few moving vehicles in view, and wait for the search.

Three failures shaped the limits. A slow drift gave a knock of 2.5°, which the other poles confirmed, and a 4 Hz camera without image times gave
delays of 0.2 s: so a motion must reach 1.5 m. Random tokens fitted a turn with log-odds of 22, probably because several sightings may share one
landmark: so a pole that usually matches under 30% gets no fit. Random views reached 24%. A one-to-one matching would be the better remedy.

## Proposals

| Observation | Change | Effect |
|---|---|---|
| Every vehicle had a chance rate of 0.05. That is too high on a quiet street, and too low in a discharging queue. | The rate is 0.22 s over the headway, from 0.02 to 0.12. | Two equal streams reach 0.86 of the threshold instead of 1.09. An occluded street went from 0.55 to 0.77. |
| The nearest neighbour's headway slowed a true shift of 65 m. | Use the second nearest. | It is found in time again. |
| A small fault in two-way traffic cannot be an adjacent lane. | Its threshold is 5.5 instead of 8. | Two of three failing occluded streets are found. In one knocked scene a wrong, ambiguous proposal came first, and the error rose from 18 to 26. |
| Poles that were 2.1 m apart became verified, apparently because the learned noise had widened the gates. | Verification needs a mean offset under 0.7 m, and log-odds of 8 in one-way traffic. | They stay `unverified`. The higher threshold alone did not help. |
| With 0.02, lanes whose vehicles drive side by side became doubtful, and their queues then kept the doubt. | Arrivals in one-way traffic have a rate of at least 0.035. | They do not. The margin is small on both sides. |
| A repaired pole needed a search and three points of a track, at one upload a second. | A CUSUM of its accepted pose against the witnesses. | The deadlines of 0.3.0 hold. Its gain alone was not measured. |
| A queued street that is a lane off is found in 5 of 8 sites. | Count queued vehicles at a higher threshold. | Dropped: independent adjacent queues reached log-odds of 27, and true errors only 19 to 37. Such results are `unverified`. |
| A latency of 300 ms among pedestrians takes over 30 s. | Count a pedestrian as independent after 2 s instead of 8 m. | Dropped: it is found in 30 s at 1.2 m/s, but not at 0.7, and 0.11 s remains 30 s after the repair. |
| A common heading error beside a pavement is first proposed as a shift. | The new chance rates. | The third pole reaches only 0.79 of its threshold by 15 s. Results are `doubtful` from 8 s, and the proposal is marked as ambiguous. |

## The field, and restarts

`survey_status` has no value for absolute positions. An operator's attestation in the site file was rejected, because it would stay true after
a latency begins on all poles. With correct surveys, 70% of the scenes end as `relative`, which one pole alone never is.

Each plan already carried the faults, but votes are pruned once their outcomes are stored. So each checkpoint of the vote log now keeps the
newest plan. A file of its own would have needed another writer, and its own backup.

## Result

| Scenes | Error before | After | Missed before | After |
|---|---|---|---|---|
| Correct surveys; no pole reported | 3.1 | 3.1 | 1.9 | 1.9 |
| Knocked pole | 6.0 | 5.7 | 3.7 | 3.4 |
| Wrong survey | 38.9 | 33.9 | 19.1 | 17.6 |

One turn of 5° at a lone pole with seven objects is still missed, and is 2.7 of the 5.7. These scenes ran before the limit of 30% was added.
On 30 new scenes of each group from seed 3000, the final code has errors of 3.7, 4.2 and 24.9. Only the knocked ones were also run before: 7.4.

| Field world, seed 2000 (`benchmarks.pole_calibration`, 20 s, 0.25 Mbit/s) | Accuracy | Median seconds until reported |
|---|---|---|
| All poles turned by 5° | 67.2 to 89.0 | 7.5 to 0.4 |
| A quarter moved by 3 m | 89.7 to 92.6 | 0.4 to 0.4 |
| A quarter 300 ms late | 86.3 to 88.9 | 11.6 to 7.0 |
| No fault | 91.8 to 93.3 | |

The last row shows that up to 1.5 points come from chance or from other changes. At 20 Mbit/s, the late poles are reported after 0.5 s.
None of 300 healthy poles was reported in 60 s, on three new seeds.

## Open

- It is not smaller or faster. The package grew from 3,800 to 4,150 lines, and takes 0.025 to 0.029 ms per result instead of 0.020.
  Replacing the search by one statistic per pole was not tried.
- With two of four poles 300 ms late at 0.25 Mbit/s, a healthy pole was excluded for 2 s. It had been verified against a late pole,
  and seems to have followed that pole's proposal.
- In 2 of those 90 new scenes, both with three masked poles of which one was faulty, a correct pole was excluded. Seed 3135 did that before too.
  Seed 3099 did not, and its error rose from 19 to 34. The cause was not examined.
- Three deadlines are still longer than in 0.3.0, and [have expected failures](replaced-tests.md#restored-by-the-second-reader). They are a late pole beside a parallel street
  (49 s for 45), pedestrians alone (120 for 30), and results beside a wrong survey (5 to 7 for 3).

## Opposite approaches

A second reader masked three poles to their own approaches. Two opposite queues that left at one green then matched after a turn of 178°, with a log-likelihood ratio of 15.0 against the
threshold of 13, and the correct pole was excluded. Departures were discounted only where all traffic went one way. A turn with a long shift, between poles that have never agreed, now also counts only arrivals (9.3).
None of six seeds has a proposal since.

In three of nine such seeds, the pole still became inconsistent after about 45 s. The first guess was that its exemption lapsed only while its queue lay inside the others' views, and that remembering the share
of its sightings outside them would help. A trace spoke against that, so it was not built. A view is the furthest sighting in each of 32 bearings, and only grows. It soon covers the opposite lane, so that share
falls for good: from 100% in the first 10 s to 14% after 40 s (seed 1). The pole's own view covers the others' lanes in the same way, so their road users counted as its misses.

In `experiments/misses_on_own_paths.patch`, a pole that has never agreed, has not moved and tracks its road users misses an object only on its own paths: within 2 m of a point in its sighting log, and in that point's direction if the object moves.
It tracks them if a quarter of the logged points have a direction. That share is about 0.8 for traffic and 0.03 for noise. The log existed already, so no record changed.

| Pole 1, from the start | Before | Own paths |
|---|---|---|
| Masked, 60 s, seeds 1 to 12 | 3 excluded | None, and the evidence stays below 0.5, against a threshold of 7 |
| Masked, 240 s, seeds 1 to 12 | 4 excluded | The same as in 60 s |
| Turned by 30°, 90° or 180°, seeds 1 to 8 | All 24 excluded, in 5 to 16.5 s | The same times |
| Mirrored, or with halved ranges, seeds 1 to 8 | All 16 excluded, in 5 to 42.5 s | The same times |
| Random positions (σ = 20 m), 60 s, seeds 1 to 8 | None excluded | None excluded |
| Other traffic in the same lanes, 60 s, seeds 1 to 8 | None excluded | None excluded |

**The patch is not shipped.** With it, a pole that sends another intersection's view was not excluded within 10 s, which a test in `tests/sector/test_calibration_handover.py` requires.
Trusting such a pole is worse than excluding a correct one, because results name an excluded pole.

A variant that also waited for two failed searches gave the same results in 60 s. It was dropped, because a new owner restores the views but not the count of searches.

The last two rows are open, and this comparison found them. Over 40% of the random positions lie outside the others' views, which exempts the pole. Requiring tracks for that exemption too is untried, and might
exclude a correct pole with much clutter. `noise_from_the_start` is its expected failure. The last row has neither a diagnosis nor a test.

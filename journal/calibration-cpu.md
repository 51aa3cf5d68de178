# Calibration that rests, and searches that follow the evidence

## Problem

Calibration took a third of fusion's time in steady state, and ten times as much in the first seconds. Six known issues were
faults that it found late or never, or correct poles that it excluded. Three of them were regressions against 0.3.0.

## Method

The inputs of fusion were recorded for 25 intersections and 120 s, and replayed after 3 MB of other data had evicted the caches.
Times are thread CPU time per result. The machine was shared, and the same replay's whole fusion took 220 µs before any change.
Cycle counters around each call gave the parts.

## Where the time went

| Field world, 20 Mbit/s, after 30 s | µs per result | Cause |
|---|--:|---|
| Steps between frames | 40 | Two of three were assessments of healthy groups, whose range errors exceeded the bound of a correction. The rest were failed searches. |
| Trials for knocks | 20 | Every incomplete upload under 16 tokens was scored, and one in 25 got a fit of 70 µs. |
| Comparisons | 8.5 | A suspicion of 1 on any pair tripled their rate, and it stayed until a search cleared it. |
| Sightings | 8.5 | Cache misses |
| Calls and applied poses | 4.5 | Four kernels and NumPy |

My first guess was that the anomaly monitor woke groups needlessly. It accounts for 5% of the frames, and stale suspicion for 24 to 32%.

## Changes

Each row adds to the previous ones.

| Change | In the frame | Steps | Steps in the first 5 s |
|---|--:|--:|--:|
| Before | 42 | 43 | 481 |
| One kernel; a dormant state; landmarks in vectors; compiled evidence and ICP, with a vector test before matching; an assessment only after a drift | 21 | 7 | 98 |
| Suspicion must rise for two partners; prefetching; one verification per group in 1.2 s | 17 | 6 | 61 |
| More searches for the faults below, and dormancy only after 20 updates | 18 | 7.5 | 71 |
| A dormant group keeps the period of 0.6 s (shipped) | 21 | 8.5 | 75 |

The last two rows ran at the same time as the old code, which took 44, 42 and 542. So the total fell from 86 to 29 µs, against a target of 12.
In the first 5 s it fell from 594 to 141 µs, and in the next 10 s from 201 to 51. The in-frame part of the first 5 s rose from 52 to 67 µs, which was not traced.

Real servers with 25 intersections took 0.77, 0.77 and 0.84 ms per result, against 0.91, 0.80 and 0.86 with the old package in the same tree.
The pairs ran at the same time on three cores of a busy machine, during the first 30 s, so the median gain of 0.04 ms is rough.

What stands in the way is the time to find a late pole. A quarter of 100 field poles became 300 ms late after 35 s, on seed 7101.

| Dormant groups | Median and 80th percentile in seconds, 20 Mbit/s | 0.25 Mbit/s | Never found in 15 s, of 25 |
|---|--:|--:|--:|
| The old code | 0.5, 2.6 | 1.4, 8.4 | 0; 2 |
| A period of 0.9 s, and fewer fits | 1.7, 6.7 | 4.5, 11.3 | 0; 3 |
| A period of 0.9 s | 0.7, 4.5 | 3.6, 9.8 | 0; 5 |
| A period of 0.6 s (shipped) | 0.5, 3.6 | 1.5, 6.2 | 0; 0 |

No test showed that regression, since their faults begin before dormancy. Turns of 8° and shifts of 3 m were found in 0.1 to 0.3 s even at 0.9 s,
because they raise the share of anomalous tokens at once. A latency changes only the few fast vehicles. A monitor of their residuals along the velocity,
summed where the filter already has them, could wake the group and allow a longer period. The remaining steps are failed local searches of 1.4 ms, mostly in the interpreter.

- A dormant state after 12 updates failed the tests of noise, surface bias and field of view, so it begins after 20.
- A new owner restarted every estimate, with eight refinements in 2.4 s. Verified groups now continue with a diagonal information matrix.
- Each assessment reset the time of the last refinement, so a faulty group could starve. A longer period exposed that.
- The pair search and scoring of hazards take 2.6 and 2.1 µs per result, for 14 reachable and 4 scored pairs. A narrower corridor could save about 1 µs, and was not built.

## Faults that were found late

Traces of the searches showed one common cause: the right candidate was found early, and then not examined again.
A search took 15 to 20 steps, so few could run, and each one reset the suspicion that had started it.

| Issue | Cause | Change | Effect |
|---|---|---|---|
| `large_survey_error` | That; and a shift of 30 m with a turn of 5° was weighed as if it could be the opposite approach. | A promising search keeps its share of the suspicion. A pole without a partner is searched first, and sooner. Only turns over 30° count as another approach. | The last of four poles is excluded after 3.0 s instead of 7.2. |
| `late_pole_beside`, `pedestrians_alone` | Pedestrians keep their matches under 300 ms, so they gave neither suspicion nor evidence. The narrow prior held the estimate at 0.01 s against a gradient of three to five deviations. | That gradient adds suspicion, and a sign test counts tracks that come closer. It is unlimited only for traffic in several directions. | Found after 2 to 4 s instead of 2 to 17. Among pedestrians alone, after 6 s, and the repair of 0.6 s after 10. |
| `queued_street` | Tracks ended at 5 m/s, which most vehicles reach before both poles see them. | An arrival counts until it starts again. | See below. |
| `masked_detectors` | Views by bearing and range cannot resolve lanes. | An unverified pole is exempt until it lacks objects on its own paths. | None of 8 is excluded. |
| `noise_from_the_start` | Random positions lay outside the other views, which exempted the pole. | No exemption if under 30% of its sightings continue its own. | Excluded. |

The earlier patch for masked detectors counted only the misses on a pole's paths, which was too slow for a pole with another
intersection's view. Now a few such misses end the exemption, and then all count. Letting them also end the exemption of a pole that sees
beyond the others excluded a correct pole in 2 of 9 scenes, beside a wrongly surveyed pavement, so they do not.

These are the highest log-likelihood ratios within 85 s, against a threshold of 8.

| A vehicle counts until | 6 surveys a lane off | 12 pairs of adjacent lanes |
|---|--:|--:|
| It is slower than 5 m/s (before) | 4.4 to 24.6 | up to 3.3 |
| Slower than 3 m/s | 13.8 to 33.9 | up to 9.9 |
| Slower than 2 m/s | 17.9 to 46.7 | up to 14.9 |
| It accelerates in the queue, if it had arrived at speed (chosen) | 10.2 to 35.4 | up to 3.3 |

A lower limit lets departures in, whose first logged speed is above it. Opposite approaches also stop at one red, which gave a correct, masked pole
1.01 of the threshold for a turn of 178°. Such candidates therefore keep the old limit, and that scene reaches 0.94, which is a small margin.

More frequent searches exposed four older weaknesses, which the tests then caught.

- A pole of another street could gain one track by chance, become verified, and outvote a correct pole. It now needs evidence of its own.
- A latency was refined only from the vote of unmatched points, although a small one leaves none.
- Failed searches for a repair raised the suspicion that a second fault needed.
- The wide prior turned a group with a common heading error of 5° back by 0.6°. Beyond 3.5°, a heading error now counts as gross.

A turn of 5° and a shift of 3 m can nearly cancel where the views overlap. The build with bounds checks missed one such pole, and so did the old code on other seeds.
A local search now also fits both together, a promising search of a verified pair is repeated after 1.2 s, and a group with one fault gets no higher threshold.
No two of these without the third were shown to find that pole. Of 27 moved poles on the three worst seeds, 1 is now missed for 8 s instead of 4.

## Knocks

When all poles turn by 5° at 0.01 Mbit/s per intersection, these are reported within 5 s, of 64 on each of four seeds.

| Variant | Poles | Verdict |
|---|---|---|
| Before | 58, 60, 54, 49 | |
| The new schedule | 51, 59, 54, 57 | The same total, by other rounding |
| A neighbour's knock adds 1 to the final odds | 52, 60, 53, 59 | The missed poles fail earlier, at the test of their own view. |
| It adds 2 to their own evidence; 2.9 | 56, 63, 56, 61; 57, 63, 60, 61 | Rejected: a correct pole was knocked for 0.7 s. |
| A storm in the sector does too | No change | Removed |
| It keeps a trial, and counts only if the witnesses clearly agree (chosen) | 55, 61, 57, 60 | |

## Open

- An unaccepted wrong survey still misses what only the excluded pole sees. Fusing that pole at its proposal would move it by over 1.5 m, which the policy forbids.
- In a dense crowd, chance matches can readmit a pole that is 65 m off, until the next search excludes it again 5 s later. One witness no longer suffices for that, but it still happened in the traced scene. No test shows it.
- An occluded street that is 3 m off is found only by chance. Seed 2 of its test passed during this work and failed later, when a search in every second reached at most 0.79 of the threshold. What lowered the evidence was not traced.
- The package did not shrink. Compiled loops are longer than the NumPy expressions that they replace.

## Tests that depend on the schedule's phase

A sector that has fallen silent skips its frames, so empty frames must not advance calibration. Applying that to the empty frames at the start too shifted the schedule, and failed four
tests: a safe stop had 6 alarm frames, counts had 6 errors in 213, an occluded street was not reconciled, and 37 results were needlessly incomplete. Counting the first frames again
made those pass, and flagged 3 results at an adjacent budget instead. No defect of the other phase was found, so **these scenes pass by a small margin,** and a real site can have either phase.

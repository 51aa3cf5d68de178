# Poles on parallel streets were shifted onto each other (partly open)

**Found by** the lead developer model, in one process. Two correctly surveyed poles saw one street, and two others a parallel one 22 m away. Poles were shifted by 5 to 22 m, and punctual ones were excluded as late.

**Causes and fixes.** Each cause showed once the one before it was fixed.

1. The agreement of any two poles ended the [test on past traffic](bug-poles-on-adjacent-lanes-recalibrated.md) for all. Two poles that were shifted together also passed it on their matches with each other.
   Agreement now holds per pair, and only pairs of a changed and an unchanged pole count.
2. A sample held 32 sightings. A pole with more counted as uploading partially, which skips the test. A sample now holds all 64.
3. A pole alone on its street was excluded for lacking the other street's road users. Misses beyond its furthest sighting now count only while other poles contradict most of its own sightings.
4. Pedestrians on pavements 2 m apart reached the 25% of matches that proved an agreement. That now takes 60%, or 25% that past traffic confirms.
5. Four pairs of poles added up their support for one coincidence of 2 s, in 3 of 8 new seeds. Poles that are shifted together now need matches in five samples.

Poles that shared nothing with a late pole were also delayed with it, even a pole that was off. `restrict_latency_change` undoes a new delay that a whole set of connected poles has in common.

**Dropped.** Letting a weak agreement lapse left 5 of 8 scenes with a wrong survey broken. Not adding up the support of pairs while another pair refutes changed no outcome.
Requiring five samples of every first correction kept the survey in 31 of 32 scenes, but delayed real corrections, and failed seven tests.

**Cost.** The history takes 144 kB per pole, twice as much. A pole that has never agreed waits for past traffic, however many others agree.
A sensor with mirrored positions, which an invented correction had exposed within 2 s, stayed unreported for about a minute in 1 of 4 scenes.
The table has the field world's accuracy before and after, for one seed of `benchmarks/pole_calibration.py` over 20 s at 20 Mbit/s. An unrelated change of the filter lies between the runs.

| Fault | From the first frame | From 3 s later |
|---|---|---|
| None | | 97.3, 97.3 |
| 15° | 97.3, 97.3 | 96.8, 96.8 |
| 3 m | 96.6, 96.0 | 95.2, 94.6 |
| 3 m, half of the poles | 57.4, 56.1 | 93.9, 92.7 |
| 300 ms | 94.5, 94.6 | 95.9, 95.9 |
| 30 m | 94.0, 92.8 | 93.4, 90.7 |

At 0.25 Mbit/s and from the first frame, half of the poles 3 m off gave 43.1 and 38.3, and 30 m gave 84.0 and 81.9.

**Later causes and fixes.**

6. With one pole surveyed 4 m off, a common heading error and the anchor also moved the other street's poles, in 5 of 8 scenes. The former now applies only to poles that gain matches, and the latter only to connected poles.
7. With pavements 2 m apart, pedestrians matched by chance, in 4 of 8 scenes. See [the review of past traffic](calibration-review.md).
8. A pole that looked past the others' street was excluded for missing it. Misses no longer count against a pole that has never agreed or moved, and sees much that no other can.
   The cost is that such a pole is not excluded if its survey is wrong beyond correction.
9. A pole's gain on another lane was credited to its agreement with its partner, whose match it lost. That skipped the test on past traffic.

**Still open.** Partial uploads skip the test. A coincidence in the first seconds can pass it, and lasts until later traffic refutes it.

**Tests.** `tests/fusion/test_parallel_streets.py`, and `test_occluded_pole_that_looks_past_the_street_of_the_others_is_not_excluded`.

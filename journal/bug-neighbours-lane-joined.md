# Cars that only the neighbour sees were joined with those of another lane

**Found by** a model, while it tested [large survey offsets](foreign-tokens.md#large-offsets). With exact surveys, 8 to 41% of the cars of two lanes were missed.
A tester model then found a worse form on real processes: with two intersections 64 m apart, a waiting person 4 m from one that the neighbour sees was absent from 300 of 300 results.

**Cause.** There were two, which is why the earlier test of either changed no figure.

- The first offer matches a token with any car within about 7 m. Matches across lanes have a mean offset, so the pole became suspect and kept them. One standing pair was enough, since each frame was a sample.
- A detection from 170 m has an assumed error of 1.5 m across the road. With its heavy tails, the ordinary association joined lanes 3.5 m apart.

**Fix.** `foreign_offsets.py` requires one offset: most moving vehicles must fit the mean along their course, unless 95% of the tokens near the centre have a match.
Standing road users can confirm a survey, but not refute it. A detection of a pole that is not suspect cannot join an own pole's slot in another lane.

Cells are missed and false cars per 100, from 21 to 36 s after the start, on seeds 300 to 307 (300 to 303 in column 3). Lanes have one speed and a mean spacing of 14 m, unless stated.
"Range errors" vary with the position, and have the deviation that the default bundle assumes, 3.5 m at 170 m.

| Scene | Before | 1. Consistency and lanes | 2. A tighter tolerance | 3. Unless 85% match | 4. Chosen |
|---|---|---|---|---|---|
| Lanes 3 m apart | 42, 0.1 | 0, 0 | 0, 0 | | 0.5, 0 |
| 3.5 m | 42, 0.7 | 2.7, 0.4 | 2.7, 0.4 | 24, 0.8 | 0, 0 |
| 7 m | 25, 0.7 | 7.2, 0.4 | 0, 0.1 | 0, 0.2 | 0.3, 0 |
| 3.5 m, and speeds 1.5 m/s apart | 28, 0.1 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| 3.5 m, and a third lane that both see | 2.3, 0.1 | 0, 0 | 0, 0 | 2.0, 0.1 | 0.8, 0 |
| 3.5 m, with a spacing of 48 m | 15, 0 | 1.7, 0.1 | 1.7, 0 | 0.6, 0 | 1.7, 0 |
| 7 m, with that spacing | 7.1, 0 | 3.9, 0 | 3.9, 0 | 3.0, 0 | 3.9, 0 |
| One street, an exact survey, range errors | 0, 47 | 0, 55 | 0, 55 | 0, 1.6 | 0, 0.9 |
| A survey 3 m off, half of those errors | 0, 0.1 | 0, 0 | 0, 12 | 0, 0 | 0, 0 |
| A survey 3 m off, all of them | 0, 3.8 | 0, 66 | 3.0, 92 | 0, 3.2 | 0, 21 |

Surveys that are 2 to 12 m or 1 to 2° off are within a point of before. At 4°, 26 instead of 17 cars per 100 are false while the offset is learned.

**What failed.**

- My first tolerance used a quarter of the assumed variance, and changed nothing: it was 3.3 m, in a gate of about 6 m.
- In dense traffic, the wide gate matches over 85% of another lane's tokens by chance.
- Once the pole was no longer suspect, `survey_offsets.py` took a car's spacing for a large offset in two of four scenes. Only unmatched tokens had been its samples. Those that match another vehicle now count too.
- Counting no standing match at all left fewer samples in worlds with exact surveys, and a healthy pole was named in `test_displaced_poles.py`.

**Found on the way.** Range errors doubled half of the cars although the surveys were exact. A pole whose matches are often over 1.5 m off within their lane now keeps those matches.

**Cost.** The last row is a regression. Large range errors with a wrong survey are statistically the same as another lane, and a missed car is the worse error.

**Still open.** One pair of cars at exactly one speed looks like a wrong survey (`only_the_neighbour_sees`). In the first 21 s of sparse traffic, 7% are missed.

**Tests.** `tests/sector/test_neighbour_poles.py`.

**New seeds.** On seeds 400 to 407, dense lanes 3.5 m apart miss 7% of the cars in the first 21 s, and none later. Sparse ones miss 1 to 6%. The last row has 29 false cars per 100, and is an expected failure under `neighbours_survey`.

## Range errors with a wrong survey

The two cases are not the same statistically, as I had claimed above: only in dense traffic do 85% of another lane's tokens match by chance.
A detection that matches a moving vehicle which has no other one in lockstep within 22 m is therefore counted against a share of 70% instead of 95%. Cells are missed and false cars per 100.

| Scene | Seeds 400 to 411: before | 70% (chosen) | 85% | New seeds 500 to 515: before | 70% |
|---|---|---|---|---|---|
| A survey 3 m off, with range errors | 0, 36 | 0, 5.7 | 0, 6.5 | 0, 30 | 0, 5.0 |
| The same to the other side | 0, 45 | 0, 4.0 | | | |
| An exact survey, with range errors | 0, 0.1 | 0, 0.1 | | | |
| Lanes 3.5 m apart, with a spacing of 14 m | 1.5, 0 | 1.5, 0 | | | |
| 25 m | 2.2, 0 | 2.2, 0 | | 1.4, 0 | 1.4, 0 |
| 48 m | 6.3, 0 | 7.2, 0 | 7.1, 0 | 7.3, 0 | 7.4, 0 |
| 7 m apart, with 48 m | 4.7, 0.3 | 4.7, 0.3 | | 2.8, 0.2 | 2.8, 0.2 |

**Test.** `test_wrong_survey_with_range_errors_is_not_taken_for_another_lane`.

**Cost.** Two of the 96 runs with separate lanes missed more cars: 13 instead of 0 per 100, and 8 instead of 6. Each matched first offer near a centre also searches the grid once, which was not timed.

**Still open.** Up to 10 cars per 100 are false in single scenes, so the expected failure stays. I did not trace those.

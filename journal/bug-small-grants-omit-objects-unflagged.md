# Waiting cars were missing from complete results under very small grants

**Found by** a developer model, as the rest of [an earlier bug](bug-slow-camera-small-budget-loses-waiting-cars.md). With 8 tokens a frame
for 49 objects, one waiting car was absent for 15 s, and a quarter of the results lacked a car without `is_incomplete`.

**Cause.** A pole resends an object without a slot every second, but fusion joins two first sightings only within 0.7 s. Each token
started a slot that ended again. The pole had sent the token, so it reported no omission, and fusion's own rule lost its evidence with the slot.

**Fix.** With a bundle of detections, the server keeps each pole's likely candidates by token index, apart from the slots. A result is
incomplete if a candidate has stood for 0.7 s, is still reported, and has no published object: neither its own nor one within 2 m.

**Attempts.** Counts of results, from runs of 250 frames with 1 to 4 poles at 2 to 10 Hz.

| Rule | Waiting cars missing without a flag | Other effects |
|---|--:|---|
| Before | 117 | |
| The pole sends an object's second token first, within 0.7 s | 298 | Absences fell from 16,548 to 11,715 in total, but rose fourfold in one run, where a row of cars became moving traffic. Dropped. |
| The server follows all candidates, also moving ones | Not counted apart | With 15% missed detections and clutter, up to 29 of 250 complete results were flagged. Dropped. |
| The server follows standing candidates | 0 | No further complete result was flagged in 24 runs, 7 of them with misses and clutter. |

**Cost.** One pass over each pole's standing candidates and its result's objects per frame. The cars are flagged, not published.

**Still open.** Under such grants, moving cars can be absent or over 2 m off without a flag; the third row was the attempt. With several poles,
[complete results can be flagged](bug-complete-results-flagged-incomplete.md).
At 5 Hz, calibration moved the healthy pole by one row of cars, which this rule cannot see; no fix was tried.
`tests/known_issues/test_small_grants.py` shows all three.

**Test.** `test_waiting_cars_are_published_or_flagged_with_8_tokens_for_49_objects` in `tests/pole/test_small_grants.py`.

## Moving cars

With 8 tokens a frame for 30 objects, 48 of 219 results lacked a moving car without the flag. The table counts such results, and after the slash
the results that are flagged but lack nobody.

| Rule | One pole, 8 tokens | One pole, 16 tokens | Four poles, a dozen tokens, steady traffic |
|---|--:|--:|--:|
| Before | 48 / 7 | 17 / 0 | 4 / 0 |
| The pole reports an unsent object that is 1.5 m from its last token's prediction | 3 / 35 | not run | 0 / 246 |
| A quarter of a pole's objects are unsent and uncertain by over 1 m | 0 / 35 | 0 / 233 | 4 / 0 |
| The same, only while its summary shows a full grant (chosen) | 0 / 35 | 17 / 0 | 4 / 0 |

A pole cannot know that another one feeds the slot, and no threshold on the hint's level separated the first and the last case. Nor did the largest
variance of one object: it was at least 1.3 m (RMS) in the wrong results, and 1.2 m in the median right one. The thresholds of the chosen rule were set on these scenes.
The 17 results with 16 tokens are as frequent as with 12, so the budget does not seem to cause them.

With four poles and a dozen tokens, cars that start from a queue are still over 2 m off in 14 of 250 results, at variances that right results have too.
The needless flags at 0.010 Mbit/s stay: 48 of those 218 flagged results do lack a road user, and a pole cannot tell which. It is now named as `truncated`.

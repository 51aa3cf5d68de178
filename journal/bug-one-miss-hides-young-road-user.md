# One missed detection put a young road user below 0.5

**Found by** a developer model, in the detection sweep with 20% misses and clutter.

**Cause.** One miss ended the confirmation of a slot with at most 2.2 votes, because two false tokens can coincide. Votes grow with time,
so that also held for a road user in twenty images. Besides, such a detector misses three images in a row once in 125.

**Fix.** Three tokens of one sensor also prove a slot. A pole that has missed the slot in over a tenth of its recent images needs four misses.

| With the fix for [lost uploads](bug-slow-camera-loss-drops-waiting-pedestrian.md) | Positions | Missed | False | Sites over a limit |
|---|--:|--:|--:|--:|
| Seeds 71000 to 71079 | 184,052 | 531 to 194 | 290 to 314 | 25 to 16 |
| Seeds 72000 to 72059, not used for the design | 127,377 | 601 to 263 | 132 to 126 | 25 to 19 |

**Cost.** With a false detection in every image, false objects rise from 1,283 to 1,350.

**Still open** (`misses_and_clutter`, seed 71061). Most remaining sites have sensors of 2 to 3 Hz or 0.5 m of noise. They were not analysed one by one.

**Test.** `test_random_site_with_misses_and_clutter_publishes_its_traffic`.

**A later trace** of the 2 Hz site of `misses_and_clutter` (seed 71061) found no further defect. Its sensors score 0.5 to 0.55, and nearly every missed road user was absent from the newest image of the only sensor that saw it.
The braking car was absent from five images in a row, and its prediction was 3 m off before its score fell below 0.5. No change was made.

**The car that is listed again** (seed 71002) leaves the field while it starts. Its slot takes a false detection 2 m away after seven missed images, and another after six more. The model weighs both as designed, but does not know that a departure is likelier at the edge of an undeclared field.
Four times the odds of a departure lowered that site's false objects from 8 to 3. On 24 new sites it lowered them from 45 to 42 of 53,320, and raised the missed ones from 74 to 88. It was not kept.

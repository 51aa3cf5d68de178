# Object IDs returned with other road users after a long gap

**Found by** a model, in the records of real overloads. In six runs with 200 intersections, 1 to 24 IDs moved further than a road user could, and others returned after seconds with a neighbour.

**Cause.** No ID was assigned twice. A slot outlasted up to 6 s in which no pole could report it: frames that were shed or lost in an outage, or a radio outage. Its prediction was then metres off, so it was published where nobody was, or took another road user's tokens.

**Fix.** A slot is outdated once none of its poles, and none of its intersection's, has uploaded for 2.5 s (`fusion/outdated_slots.py`). That also covers the objects that a new owner takes from an old result. A slot that its poles miss is hidden instead, and keeps its ID as before.

- With detections, it gets a new ID, and scores at most 0.2 until it has a token, which is below what the studies read. Its poles are silent or `recovering` meanwhile, so their ground is unobserved. It keeps its evidence, so a weak standing road user returns with its first token.
- With feature tokens, the same holds for a standing slot of one pole, which could need 24 s to be confirmed again. Any other is removed.

## Options

Replays of five field worlds with six intersections and all tokens, and of 15 random detector sites with three intersections. The cells have false and missed objects per 100, in the first result and in the fifth to tenth. Without a gap they are 1.0, 0.3 and 0.9, 0.2 in the field world, and about 0 with detections.

| After 5.5 s of skipped frames | Field world | IDs moved | Detections | IDs moved |
|---|---|--:|---|--:|
| Before | 32, 22; 11, 3.7 | 50 of 386 | 6.9, 19; 1.2, 2.1 | 7 of 364 |
| All slots are removed | 7.5, 18; 1.7, 3.4 | 0 | 0, 42; 0, 1.3 | 0 |
| All are withheld until their first token | 26, 23; 10, 3.8 | 50 of 386 | 0.4, 25; 0.7, 2.1 | 7 of 364 |
| Standing ones are, and the others are removed | 16, 25; 5.8, 5.5 | 29 of 190 | 0, 35; 0.3, 1.4 | 2 of 141 |
| The same, without predicting them across the gap | 11, 17; 6.5, 2.7 | 5 of 175 | 0.2, 35; 0.3, 1.2 | 1 of 133 |
| The fix | 5.4, 21; 1.5, 3.8 | 0 | 0.4, 25; 0.7, 2.1 | 0 |

I expected that a standing slot with a narrow gate could keep its ID. But a queue that advances by one car puts another car into that gate, so 3% still moved. No variant that continues IDs reached zero.
My first version also set `is_incomplete` while a slot was withheld. That made the whole intersection unobserved for one silent pole, and failed six tests of coverage.
My second applied to the objects of a single silent pole too. A tester model found that this withheld waiting road users on observed ground, for up to 2 s: on a small budget, a pole is named `silent` only after up to 5.5 s. With the rule limited to whole intersections, its script misses none of 31,680 positions.

| Gap, in the field world | 2 s | 2.5 s | 3.5 s |
|---|---|---|---|
| Skipped frames, before | 5.2, 3.0; 4 IDs moved | 9.5, 6.3; 17 | 17, 12; 37 |
| Now | The same | 6.7, 20; 0 | 4.9, 20; 0 |
| No uploads, before | 9.5, 3.0; 5 | 11, 4.7; 7 | 16, 11; 18 |
| Now | The same | 8.0, 17; 0 | 7.2, 18; 0 |

**Cost.** The first results after 2.5 s are like those of a start. They miss more road users than before, up to a gap of about 5 s, and their poles are marked `recovering`.
The 87 to 99% of the IDs that continued rightly now end. The studies join tracks by position across such a gap, and the priority adapter forgets a bus after 1 s anyway.
A 2 Hz pole may have been quiet for 0.4 s before the gap, so its objects can get new IDs from 2.1 s.

**Still so.** The slots of one silent pole coast for up to 6 s, and can then take another road user's tokens. After 2 s, under 1% of the IDs move in the field world. With feature tokens, 5 to 8 objects per 100 of the first result are false, as at a start.

A tester model also found that waiting road users can vanish for up to 0.9 s, about 2 s after a pause, at the smallest budget. 619cc8bc does that too. The likely cause is that a slot ends 6 s after its last token (`pause_and_small_grants`).
`experiments/reported_slots_outlast_tokens.patch` allows 12 s for a confident, standing slot that summaries still report. It passes that test, but we could not show a gain on real processes: in one run each of the tester's script, it missed
one sighting and the unchanged source none. In the field world, four seeds were equal at 0.25 Mbit/s, and at 0.12 they averaged 77.3 against 77.5. So it is not applied, and the cause is unconfirmed.

**Tests.** `tests/fusion/test_outdated_slots.py`. Five of its cases fail without the fix.

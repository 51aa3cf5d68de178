# Results that lack nothing are flagged with a dozen tokens for four poles (open)

**Found by** a model, with 49 cars at 0.010 Mbit/s.

**Cause.** One pole mostly gets grants of one token, so it has never sent half of its objects, and reports an omission. Neither it nor the
server can know that the other poles have sent the same objects.

**Attempt.** The planner gave more wildcards to a pole whose summary showed an unsent overdue token. Over 42 runs, from 0.008 to 0.013 Mbit/s:

| Wildcards for | Their value | Flagged, lacking nothing | Lacking a car | Of those, unflagged |
|---|--:|--:|--:|--:|
| No pole | | 986 | 949 | 533 |
| Tokens without a slot | 1 | 455 | 1,033 | 537 |
| Tokens without a slot | 4 | 567 | 1,079 | 605 |
| Tokens without a slot | 30 | 323 | 1,277 | 530 |
| Any overdue token | 1 | 879 | 1,200 | 511 |

Each variant takes its tokens from the moving cars, so more results really lack one. In the test's case, the first still flags 123 results that lack nothing,
instead of 148. All were dropped. Removing the flag is worse too: there it covers 55 of the 56 results that lack a car.

**Test.** `dozen_tokens` is expected to fail.

**Misplaced cars without the flag.** A result is now incomplete if a pole still reports a published object whose token is overdue, and whose position has a variance over 2 m².
In the tests' ten runs, that lowered the unflagged results with a car over 2 m off from 57 to 36 of 2,400, and added 30 needless flags to 1,169.
The other 36 have a small stated variance: a queue starts between two tokens, or a new slot joins two cars. A limit on the token's age would flag every result at this budget.

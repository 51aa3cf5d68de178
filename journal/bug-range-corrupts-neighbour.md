# One intersection's survey error gave its neighbour false cars and alarms

**Found by** a tester model (`range_corrupts_neighbour`). With a range of 200 m at an intersection surveyed 3 m off, its exact neighbour had 707 false and 328 missed of 931 cars, without a flag.

**Cause.** Tokens counted fully anywhere in the shard, although nothing compares the surveys of two intersections.

**Fix.** Near a centre, a neighbour's tokens yield to the own poles if their mean offset exceeds 1.5 m (`fusion/foreign_tokens.py`; `foreign-tokens.md` has the options). The script now finds no false or missed car of 939, also with headings 1° off.
Errors over about 6 m remain a known issue.

**Test.** `tests/sector/test_neighbour_poles.py`.

**Cost.** In the field world, the same accuracy, 0.1 less mAP at 0.5 m, and 0.02 more misses per 100. A foreign token is matched twice in every seventh frame. The CPU time was not measured.

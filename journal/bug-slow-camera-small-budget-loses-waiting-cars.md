# A slow camera on a small budget lost waiting cars

**Found by** a tester model. With one 2 Hz camera per intersection and 1 Mbit/s per 100 poles, 4 to 19% of the waiting
cars were absent, some for 20 s, and no result had `is_incomplete`.

## Causes and fixes

| Cause | Fix |
|---|---|
| An image was sent with one grant. What did not fit was discarded, and the next four grants were unused. | The remaining likely tokens go with the next grants, with their true age and without a second summary. The planner marks the image's earlier tokens as alive, so that a later one is not taken for a neighbour's step. |
| Once its slot had ended, the token network valued a candidate as clutter for ever, at any camera rate. | A likely token ranks first after 1 s without a confirmed slot, and after 3 s otherwise. |
| Objects that fitted no grant set no flag. | The pole marks its uploads as truncated. Fusion also flags an unconfirmed detection that its pole reports but has not sent for 0.7 s. |

## Cost

Accuracy on 25 intersections for 15 s, with seed 701, or 701 to 703 where marked. Hazard AP varies by several points in runs this short.

| World, Mbit/s per 100 poles | Before | After |
|---|--:|--:|
| Standard, 20 | 97.1 | 97.1 |
| Standard, 0.25 | 92.2 | 94.2 |
| Field, 20 | 98.0 | 98.0 |
| Field, 1 | 97.4 | 97.4 |
| Field, 1, 4 Hz | 96.3 | 96.2 |
| Field, 2, `dense` | 86.2 | 86.6 |
| Field, 0.25, three seeds | 91.4 | 91.1 |
| Field, 0.25, 2 Hz, three seeds | 83.9 | 82.7 |

In the last row, mAP rises from 91.6 to 92.3 and hazard AP falls from 65.9 to 60.3. In the last two, false alarms per
intersection-hour rise from 42 to 64 and from 51 to 61. At most 0.6% of the results of these runs are incomplete.
This fix also [flagged complete results](bug-complete-results-flagged-incomplete.md), which a later one corrected.

## Tests

`tests/pole/test_small_grants.py`. The tester's script now misses no waiting car and flags no result.

## Still open

If a grant holds 8 tokens for 49 objects, a few of them stay unconfirmed for seconds, and only some of those results are flagged
([fixed later](bug-small-grants-omit-objects-unflagged.md)). Giving stale, improbable slots level 0 in the hint did not close that gap, and was dropped.

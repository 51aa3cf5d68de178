# Results that lacked nothing were flagged as incomplete

**Found by** a tester model, as a regression of the fix for [slow cameras](bug-slow-camera-small-budget-loses-waiting-cars.md).
With four healthy poles and 0.25 Mbit/s per 100 poles, 654 of 1,800 results had `is_incomplete`, for up to 4.5 s, and 611 of them
missed no road user. At 0.4 Mbit/s it was 193. Such runs put a signal controller into its fail-safe.

## Causes and fixes

| Cause | Fix |
|---|---|
| Fusion keeps no slot for a distant object. The pole resent it every second, and reported an omission if it did not fit. | The hint locates the centre. Only objects within 45 m of it are refreshed or count as omitted. |
| An object counted as missing until this pole had sent it three times, although other poles fed its slot. | An object with a slot counts only after 5 s, and only if the planner values its token at the price or above. |
| Objects that the server lacked waited behind refreshes. | They rank first. |

An omission now lasts while an unsent object's slot has ended.

## Result and cost

The tester's script flags 0 of 1,800 results. At 0.25 Mbit/s it misses 33 of 57,400 road users, against 97 before.
Each hint is 2 bytes longer, on the downlink.

## Tests

`tests/pole/test_shared_views.py`, and `tests/pole/test_small_grants.py` unchanged.

## Still open

These counts are from 500 frames of the tester's traffic on the virtual clock.

- With about 9 tokens a frame for four poles, 7 to 13% of the results are flagged, mostly without a missing road user. It was 98%.
  A pole cannot know whether another one has sent an object that it has never sent itself.
- The gap in `tests/known_issues/test_small_grants.py` remains, and the needless flags had hidden part of it. With one pole and 8 to 12
  tokens a frame, 49 to 290 of 16,500 road users are absent from unflagged results, against 7 to 173 before.
  Flagging every unsent object whose slot has ended more than halved the largest count. It was dropped, because false candidates
  then flagged 14% of the field world's results at 1 Mbit/s, against 0.6%.

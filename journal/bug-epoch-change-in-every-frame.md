# epoch-change-in-every-frame

**Found by** a developer model, in a profile: `_is_shard_shared` ran for every decision.

**Cause.** The driver compared the epoch of each published frame with the previous one by identity, and `get_verified_epoch` returns a new object on every call.
So every decision called `update_streams`, which scans the routes of the whole site for each sector that the worker streams. A sector's history did the same for each frame.
With eight streamed sectors, a warm call takes 0.04 ms at 200 intersections, 0.13 ms at 1,000 and 1.7 ms at 13,500. A worker of that site publishes about 56 decisions a second,
which comes to a tenth of its core. That is a calculation from the call's time, not a run at full size.

**Fix.** Both places compare by value. A stream of a whole shard is checked once when it starts, since the next frame no longer does that.

**Cost.** None.

**Test.** `tests/server/test_live_epoch.py`. `tests/server/test_outdated_routes.py` checks that streams and histories follow a change of epoch.

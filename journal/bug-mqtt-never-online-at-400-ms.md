# mqtt-never-online-at-400-ms

**Found by** a tester model. At a round trip of 420 ms, a bridge for 100 intersections reconnected for ever and published nothing.

**Cause.** The client library keeps 20 messages in flight, so 100 statuses took five round trips, which is more than their timeout of 2 s. The same held when
all statuses changed at once, and at the end of a session.

**Fix.** The limit is off; the outbox already bounds what is in flight. It costs nothing. From about 300 ms the bridge still skips results and reports `congested`.

**Test.** `test_bridge_for_many_intersections_comes_online_over_a_distant_link` in `tests/adapters/test_bridge.py`.

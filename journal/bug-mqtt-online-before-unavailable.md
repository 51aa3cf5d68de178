# After a pause, the bridge said `online` before `unavailable`

**Symptom.** For 12 to 19 ms after a pause, a consumer that follows the documented rule read an empty road.

**Cause.** The heartbeat's timer fired before the subscription had delivered the old results that withdraw the status.

**Fix.** Each status expires 1 s after its result's capture, and the heartbeat publishes the expired ones before `online`. All publications go
through one function that queues a task for each, so they leave in the order in which they were decided. A direct call could overtake a queued status.

**Result.** 0 of 24 readings on real processes. `test_status_expires_before_a_paused_bridge_is_online_again` covers it.

# NTCIP calls that did not reach the controller

Covers `ntcip-lost-reply-misses-vehicle`, `ntcip-slow-controller-backlog`, `ntcip-stop-write-not-retried`,
`ntcip-standby-late-on-lost-route`, `ntcip-socket-stuck-after-address-change`, `ntcip-controller-name-resolved-once`,
`ntcip-host-typo-stops-all-controllers` and `ntcip-clock-behind-disables-age-check`. Tester models found them with
mock controllers and a real cluster.

| Symptom | Cause | Fix |
|---|---|---|
| With lost replies, 3 of 110 cars never called. | Each write blocked for its reply, and only the newest occupancy was kept. | A call is held until a write that carries it is acknowledged. An unanswered write is followed after 1.5 round trips. |
| After one stall, calls took 14 s for good. | Replies after 0.4 s were discarded, so the standby joined, and both retried faster than the controller served. | A late reply counts, and lengthens the round trip, up to 2 s between writes. |
| One lost datagram at stop left "nobody there". | It was sent once. | It is repeated for 3 s. |
| The standby took 1.2 s. | Its lease began only after the primary's timeout. | The primary lists the rest of its own lease, which ends 0.6 s after an accepted write. |
| A new address of either host ended the writes, or sent them to another controller. | The socket was connected once. | It is not connected, and the name is looked up every 5 s, beside the writes. |
| A malformed name crashed the process. | The lookup raised `UnicodeError`. | Every failed lookup is an `OSError` of that controller. |
| With the host's clock behind, old results counted as fresh. | A negative age became 0. | Both adapters bound the nodes' time by requests, and use the upper bound if their own clock is outside. |

Treating a result from the future as unknown was not enough for the clock: it misses a delay that is larger
than the error, and makes all detectors call when only the clock is wrong. It remains the rule until the first measurement.

An incomplete result also used to end calls, for up to `fail_safe_s`. It now only adds calls.

**Cost.** One request to the site every 2 s per process. The standby's protocol has a new version, so an adapter and its
standby both write while their releases differ. Stopping takes 3 s if a controller is silent.

**Tests.** `tests/adapters/test_actuator.py`, `test_incomplete_result_ends_no_call`.

A tester model who read this fix saw that an error reply still ended the last write. It is now repeated too, so an adapter whose controller refuses every write
takes 3 s to stop. The test is `test_final_write_is_repeated_after_an_error_reply`.

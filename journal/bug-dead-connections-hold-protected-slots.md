# A subscriber's dead connections keep its new stream from being protected

**Found by** a tester model, on real processes in network namespaces.

**Symptom.** After a subscriber's address had changed four times, other clients' `history` reads made it miss 32 to 53 of 150 frames.

**Cause.** The streams to the old addresses counted towards the four protected ones until TCP gave up, by default after 15 minutes.

**Fix.** While a surplus stream waits, the feed reads the TCP state of the protected ones. One with unanswered retransmissions or window probes, and no acknowledgement for 1 s, is served as surplus. It regains its rank when its host answers.
`TCP_USER_TIMEOUT` was not used. It also closes the stream of a slow reader, which is promised a `gap`, and it would put a subscriber behind all surplus streams after a short outage.

**Cost.** Up to 16 `getsockopt` calls per sector and frame, and none without surplus streams. With more contested streams than that, a change is noticed a frame later per 16. A dead connection still counts in `polefuse_subscribers` until TCP closes it.

**Tests.** `test_stream_yields_its_protection_only_while_its_host_is_unreachable` and `test_oldest_reachable_streams_are_protected_after_any_outages`.

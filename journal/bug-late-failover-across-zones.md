# A pause of a distant primary was late (K22, K36)

This covers `late-failover-across-zones` and `known-22-second-fault-after-return`.

**Found by** a tester model, on real processes with round trips of 60 ms and a binding budget. Each pause of the primary made three frames
arrive after 254 to 272 ms, if the second replica was the standby. That was so after the third had restarted, or had been excluded as a receiver.

**Cause.** The member that is neither owner nor standby learns a takeover first, and the timing assumed that it publishes the frame.
Subscribers follow only the first two replicas, so they waited half a round trip longer. The close also had a floor of 72 ms.

**Fix.** The latest close and the start of a takeover count the hops to the first replica that subscribers follow. The floor is 40 ms.

**Tests.** `test_pause_of_a_distant_primary_soon_after_a_return_is_on_time` and
`test_pause_of_a_distant_primary_after_a_receiver_was_excluded_is_on_time` in `tests/simulation/test_zones.py`.

**Cost.** In that state, frames close up to half a round trip earlier, and lack the uploads that arrive after that.

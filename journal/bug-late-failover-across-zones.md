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

**Reruns.** `late-failover-across-zones` had 0 of 3 pauses late. `known-22-second-fault-after-return` had 1 of 6, at 264 ms, and the others took
232 to 235 ms. The host was busy, but that frame was not traced, so its cause is unknown.

The audit seeds that had failed (K23, K24) were repeated once. `gray` with seed 930001 passed, and its slowest result took 187 ms.
`slow-sensors` with seed 930035 had no late outcome and no early abstain. It failed the check `mqtt does not resume` in 49 frames.
In the first five, the bridge's status was `incomplete`, which that check counts as blind; the others were not read.

# Abstains were late while the uplink and a distant standby were down

**Found by** a tester model, on real processes with round trips of 40, 58 and 19 ms. With the poles cut off, each pause of the
standby made nine abstains late, by up to 20 ms.

**Cause.** An owner that hears neither a pole nor its standby may be unable to receive. It therefore waits until 200 ms, so that
its empty proposal does not precede a takeover that has uploads. The third member's vote then took another 58 ms.

**Fix.** It does not wait if the newest decided outcome has no result, because the standby has had no uploads either.
Subtracting the round trip from the 200 ms was rejected on paper: at these distances, an owner that cannot receive would then
propose before the takeover.

**Test.** `test_abstains_are_on_time_while_a_distant_standby_is_paused` in `tests/simulation/test_zones.py`. In virtual time the
slowest abstain fell from 274 to 280 ms to at most 233.

**Cost and limit.** If the owner stops receiving at the moment at which the uplink returns, up to three more frames can abstain.
If the uplink and the standby fail within 0.3 s of each other, the frames before the first decided abstain still wait.

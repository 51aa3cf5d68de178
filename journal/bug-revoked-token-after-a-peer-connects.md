# A node accepted a revoked token after it had connected to a peer that knew better

A reviewer model found it by restoring a weakened test (K53). Node n2 misses a revocation, runs alone, and then connects to n1,
which has the newer list. n2 answered 200 for another 0.2 to 0.3 s.

**Cause.** Two timers of 250 ms. n1 announced its revision at its next check after the connection, and n2 evaluated the announcement at its own next check.

**Fix.** The announcement is the first message of every link, ahead of the offer of the datagram channel, and a newer one is evaluated on arrival.
So a node that has received anything from a peer knows whether it is behind, and its requests wait for the newer list. `peer_connected` is now logged when
the peer's first messages have arrived. The end of the TLS handshake, where it was logged before, precedes any information by half a round trip.

Holding requests from the handshake until the announcement was rejected: a peer that pauses just then would hold them for 1.5 s, and a peer without a configuration announces nothing.

**Cost.** None. The message types are unchanged.

**Test.** `test_peer_that_has_met_a_node_with_an_empty_disk_never_serves_the_token` checks from the first millisecond after `peer_connected`. It failed 3 of 3 runs before.

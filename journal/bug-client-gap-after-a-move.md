# The client skipped frames when a node failed just after a replica had moved

**Found by** a tester model, on real processes. `site apply` moved the standby to another worker, and the primary was paused or killed 0.25 to 0.6 s later. In 5 of 7 trials, the client
yielded a `Gap` of 2 to 8 frames that two replicas had published on time.

**Cause.** A move closes the stream just as a crash does. The client waited 0.5 s, retried the old worker, read 421, and requested the route at its next selection. So it followed only the
primary for 0.5 to 1 s. The delay was deliberate: route requests from all subscribers would load the survivors of a failure.

**Fix.** When an open stream ends, one subscription of the sector asks that same address for the route. A dead node costs the survivors nothing. A live worker names the new
replicas, and the client follows all three until its next selection. We rejected a final event on the stream, which changes a format, and an immediate route request to any node, which brings back the load.

**Tests.** `test_end_of_a_stream_asks_only_its_address_and_follows_a_move_at_once`. The tester's script had no gap in six trials with faults after 0.4 to 0.6 s.

**Cost.** One request per ended stream, and a third stream for up to 0.5 s after a move.

# A node that was cut off undoes a longer retention period

**Found by** a tester model, on real processes.

**Symptom.** A node was cut off during a move, and the period was raised meanwhile. When it returned, all three replicas expired what the new period kept.

**Cause.** The move blocked every epoch, so only the site file had the new period. The node received its peers' served frames before that file, applied the old period
to them, and its expiry spread.

**Fix.** The heartbeat that lists the served frames also states the revision and the period of its sender's site file. A replica keeps what any later revision keeps.

**Cost.** Two fields in heartbeats.

**Test.** `test_replica_that_lacks_the_site_file_expires_nothing_that_a_longer_retention_keeps`.

# A heartbeat between two ended processes stops reads

**Found by** a model, in compound schedule 579. It was not shown on real processes.

**Symptom.** Three nodes run briefly on empty disks, and their originals return. A heartbeat from that time arrives 2.5 s late. It names confirmations
that were never completed, so two replicas take their disks for replaced, and refuse reads for 1.5 s.

**Cause.** The latest heartbeat to arrive counted as its node's state, whichever process had sent it.

**Fix.** A replica that has a fresh heartbeat of a peer drops one that is from another incarnation of that peer and also answers another incarnation of its own.
A newer incarnation echoes the present one within a heartbeat interval, so it is not locked out.

A dropped message is a lost one, which the Spin models already allow. A completed confirmation is on its witness's disk, and arrives with that node's heartbeats.
Real links have new keys for each connection, so they deliver such a message only if a replica restarts within its worker.

**Test.** `test_reads_continue_after_a_delayed_heartbeat_of_replacement_disks`. `test_replica_that_learns_of_its_replacement_is_not_ready` needs that heartbeat, and now disables the rule.

**A later deadlock.** In register schedule 129 with distant nodes, a former member and a new one had both restarted. The new one sent it no heartbeat, since it was no contact, so the former one echoed
an old incarnation for ever, and never retired. The rule now applies only while the known incarnation is reachable.

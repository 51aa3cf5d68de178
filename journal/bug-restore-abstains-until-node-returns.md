# A node fails as a restore resumes, and the sector abstains while it is down

**Found by** a tester, a model, on real processes.

**Symptom.** A pole was added and a node replaced after the copies. The new node was killed at the restore's first outcome.
For the 20 s observed, every intersection abstained with `outage`, also one that had not changed.

**Cause.** A regression of 34a4058. `FrameProposer._find_restore_abstain` abstains for the whole sector until an epoch with the site file's layout starts.
That epoch also moves a replica, so it needs every member.

**Fix.** The proposer fuses in the old epoch, with the restored site file's poses and without the poles that it has removed, as during any blocked change.
`transfer_outcome` then gives the outcome that file's rows. A failover, and the new epoch, take the objects of such an outcome by intersection ID.
No register rule changes.

An intersection with a new pole is marked incomplete, because grants name poles by the epoch's rows. For the same reason, a new intersection abstains.
So does one with a new centre, which readers learn only from an epoch. An intermediate epoch with the old members would serve these too,
but it needs a revision of its own, which only the site file can give it.

**Cost.** Each outcome is packed twice until the epoch starts.

**Tests.** `test_node_failure_during_a_restore_stops_no_unchanged_intersection` and `test_blocked_restore_abstains_only_for_new_intersections_and_centres`
in `tests/sector/test_restored_sites.py`.

# An overload was saved as `outage` (K28)

**Found by** a tester model, on real processes. Three connected nodes shared a core that met 1/1.3 of their demand for 12 s.
They saved 1,425 `outage` abstains, which state that too few nodes were working.

**Cause.** A round that found no value for a frame over 400 ms old always proposed the epoch's `outage_outcome`, whatever had delayed it.

**Fix.** `replication/overloads.py` proposes the same abstain with the reason `overload` if the proposer has had messages from another
member since before the frames, and its worker was busy at the last of them or later. Busy means saturated, or over 30% utilized
while a heartbeat waited 10 ms. Utilization alone read 0.49 when the first frames were missed, because workers on one core wait for each
other. With thresholds of 60% or 50 ms, two of four runs still had two or three `outage` frames.

**Tests.** `test_overload_of_connected_nodes_is_not_saved_as_an_outage` and `test_partition_of_overloaded_nodes_is_saved_as_an_outage`
in `tests/sector/test_shedding.py`, and `test_outage_that_outlasts_an_overload_is_saved_as_an_outage` in `tests/replication/test_congestion.py`.
The script that found it had no `outage` in three runs.

Two proposers can now offer different abstains for a frame, and the register chooses one as it does for results. In 600 register and
200 accident schedules in which the reason depended on the node, no frame had two outcomes.

**Limits.**

- If the disks of two connected nodes fail while the proposer stays busy, that outage is saved as `overload`.
- Several machines that return to [unmarked snapshots](bug-snapshot-unrecognized-outage.md) from a time without grants can reread these frames as `outage`.
- The first frames of such an overload can still abstain with `failover` or `no_evidence`, because their uploads had no grants.

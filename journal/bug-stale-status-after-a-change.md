# A command read a status from before the previous command

A reviewer model found it in a failed CI run: `keys retire-authority` said "node n0 is down or behind" directly after
`keys rotate-authority`, although n0 had logged the revision. Called back to back, the two functions failed 20 of 20 times.

**Cause.** A node's status has the lowest revision among its workers' reports. The answering worker accepted a sibling's report
of up to 1 s of age, and a sibling republishes only at its next check, up to 250 ms after a change. So a fast machine failed.

**Fix.** The proposed fix polled in that one command. But every reader has the same fault: `retire-pole-keys`, `set-bundle` and
`remove-poles` ignore a primary that seems behind, and a new command picks the newest configuration by these revisions. So there are two fixes:

- The node asks again for each report whose revisions are older than those of the answering worker.
- A change waits only for a quorum, so the third node can really be behind. `fetch_current_statuses` gives a reachable node 10 s.

**Cost.** Beside a node that answers but never adopts the list, those four commands take 10 s longer.

**Tests.** `test_authority_is_retired_directly_after_its_rotation` and `test_status_has_the_revision_that_its_node_has_confirmed`. Both failed before.

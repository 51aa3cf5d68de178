# Which known issues belong in the fault model

A known issue may become a limit in [the fault model](../docs/design/fault-model.md) only if no node could distinguish it from a run in which the same behaviour is required.
Each entry gives those two runs, and what the argument does not show.

## `power_failure`: the gap reads as lost

1. All members lose power at T, and start at U.
2. They are snapshotted at T, serve until U, and are reverted.

Disks, host directories and clocks are equal at U. `outage` would replace delivered results in the second run. Poles can differ, but need not: they may have rebooted,
or have had no grant. Using them where they differ had left residual wrong answers, so reading as lost in those runs is a choice, not a necessity.

## `power_failure`: the last result reads 503 until the third member returns

1. A and B vote for v, and deliver it. All lose power, and B stays down.
2. A is cut off after its own vote, and B and C decide w. All lose power, C returns with an older disk, and B stays down.

A and C are equal in both runs, so they can neither serve v nor rule it out, and B will tell. This holds where A proposed v and the absent member voted.
If the other voter is one of the two, its vote is a proof. A tester model showed that it still read 503, and reads [now use that proof](proposer-writes-last.md).
Near members now give the proposer's vote a proof too, so these two runs remain only for the cases that the fault model lists.

## `restore_beside`, and a power failure that costs a disk

The same two runs, where B never returns. Only a write after the decision separates them, and a disk can fail before any such write. Delivering after that write
[breaks the failover](bug-restore-loses-newest-results.md) across 60 ms, so the limit is the price of that distance. [Near members lose no result](proposer-writes-last.md).

## `unmarked_snapshots`: credentials

In the two runs of the gap, a token is revoked between T and U only in the second. The nodes must serve in the first, with the access list of T. Outcomes no longer differ.

## `clocks_ahead`

1. All nodes start with clocks a day ahead, serve, and restart with correct clocks.
2. They were down for a day, serve, and restart with clocks a day behind.

Every reading of every clock is equal. Serving by the clock would publish present traffic as that of the day before in the second run, and those frames are already decided in both.
A trusted time source would separate the runs; the nodes have none but their clocks. The administrator is one, and a restore is how they say so.

## `wrong_clock`

A pole that has just booted receives nothing through its NAT before it has sent. A pole with a correct clock in its slot, and one whose clock is 200 ms off outside it, have the same state,
and the first must send. This shows only that the first hello cannot be timed. Reserving all poles' hellos in every frame would keep the budget, at 0.52 Mbit/s per 100 poles,
which the budgets at risk cannot spare. So it is a limit of P4 by choice, and stays in the guarantees.

A booting pole could also wait for a time source of its own, which it need not have, or send fewer hellos. Fewer hellos only lower the probability of an excess, and delay every pole's first grant.

## `derive` and `many_addresses`

Both are in the threat model, and neither has an indistinguishable pair, so their expected failures stay. No modest change fixes either.

A node that can authenticate a pole with a symmetric key can forge it, and with three nodes each hosts every sector. [Keys per sector](bug-exposed-endpoints-and-keys.md) would help
only larger sites, and would make the replacement of a dead node need the root key. The attacker in question can already forge every result of the sectors on that node.

An attacker who copies a pole's datagrams is on its radio path, and can deny it service by other means. Answering more addresses passes the test, but [one more copy after each original](bug-L22-copied-datagram.md)
defeats it. A reply no larger than its hello, as a reviewer model proposed, cannot hold the replicas' addresses and the bundle's hash, and the grants would still go to four addresses.
The fix is a proof of the address in the next hello. Its three reserved bytes could now carry one, in a new version of the pole protocol.

## A node that was off during a restore with new credentials

It served its old results to old tokens although it reached the restored nodes, because their certificates failed its check, and that counted as no answer.
It now stops serving if [no quorum](bug-stale-nodes-vouch-for-each-other.md) answers and one peer presents an unknown authority. An impostor at a failed peer's address can cause that too, but then only stops the reads of a node that has no quorum.

Its test first demanded 503 from the first request, and once got 200 on a starved host. The probable cause is the connection timeout of 1 s, after which a slow peer counts as a failed one.
The node's log was gone, so that is unproven. The test now demands 503 once the node has logged the unknown authority.

Two runs remain. In the first, two such nodes reach each other and the restored ones. In the second, they are the survivors of a site, and an impostor has the other addresses. The second must serve.
A notice that the restored nodes sign with their old keys would separate the runs. We did not build it, because a replacement server has no old key.

## `chown` does not belong there

We first argued that `chown -R` equals a `cp -a` of older data and host directories into the existing files. A reviewer model rejected that: the usual case changes only the data directory,
and the nodes already trust a current host record against snapshots. So it is fixed. A directory whose identity file has kept its inode, and whose vote log the host record names as the latest, is no copy.
The inode keeps a file copy recognizable even if the host record lags, as it can after a power failure. Without a host record the nodes still wait, which loses no result.

## `forgotten_epoch`

See [the plans' settings](plans-name-their-settings.md).

## `lower_retention`, `expires`, `expiry_boundary`

These broke only a promise that [has been withdrawn](retention-at-least.md).

## Measurements at 8e5d2e8b or earlier, from the manual

#### The last result

Each of the two votes on a delivered result normally proves it, because the proposer writes its vote only after its peer's. The proposer's vote is no proof in these cases:

- It measures a round trip of over 24 ms to a member, or its worker is over 44% busy. It must then write at once, to meet the deadline.
- The frame was captured within 1.5 s of the proposer's own start.
- A member is declared destroyed and not yet replaced.

If the members then restart before the next frame's vote, the result reads as 503 while the other voter is down, and as 410 if that voter's disk is lost. It returns with that disk.
This affects the last delivered frame, and any that was delivered within a round trip before it. A vote without a proof is identical to a proposal that lost to a takeover
which a rolled-back member has forgotten, so serving it could give a frame two outcomes.

#### Site changes

After several failures, two members can serve without knowing a site change: one has missed it
and the other has lost its disk, or a restart has interrupted it. They use the previous settings until they reach the third member,
and then pause for 1 to 4 s. A lower budget applies as soon as they have the site file.

### What a restore can lose

A restore starts a new generation from the data that the running nodes hold. It loses:

- The frames after the newest backup. If only one of a sector's disks remains, that can include its last result.
- The site changes and revocations that no running node, host directory or site directory knows. The command therefore
  needs either new credentials, or your statement that the listed ones are current.

Nodes refuse the directories and peers of another generation. `polefuse import-volume` adds a late volume's results where frames read as lost.
Nodes that missed the restore and reach no restored one cannot tell that from a partition. They keep serving whoever has the old credentials, and two members
of a sector do so as a separate site, so keep such nodes stopped. After new credentials, they cannot authenticate a restored node either. A node that finds only peers
with an unknown authority stops serving. One that still has a trusted peer does not, or anybody at a failed node's address could stop a site.

A revocation outlives the loss or rollback of all data volumes, because each node's host directory has it too. If all running machines are reverted
together with that directory, they serve the credentials of that time until they reach a node that was not, and `polefuse status` reports it. A node without its host directory
cannot tell its data from a snapshot, so site changes other than revocations then need the answers of both its peers.

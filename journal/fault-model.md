# Which known issues belong in the fault model

A known issue may become a limit in [the fault model](../docs/concepts/fault-model.md) only if no node could distinguish it from a run in which the same behaviour is required.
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
If the other voter is one of the two, its vote is a proof, and they could serve it. They still answer 503, because two fenced members are no quorum for any round.
We had argued that they cannot show that it is on two disks. A tester model refuted that for the case in which both voted. So this part is a defect in availability, not a limit of the fault model.

## `restore_beside`, and a power failure that costs a disk

The same two runs, where B never returns. Only a write after the decision separates them, and a disk can fail before any such write. Delivering after that write
[breaks the failover](bug-restore-loses-newest-results.md) across 60 ms, so the limit is the price of one fsync per delivery. A surviving vote other than the proposer's [now keeps the result](never-guess-a-gap.md).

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

## `chown` does not belong there

We first argued that `chown -R` equals a `cp -a` of older data and host directories into the existing files. A reviewer model rejected that: the usual case changes only the data directory,
and the nodes already trust a current host record against snapshots. So it is fixed. A directory whose identity file has kept its inode, and whose vote log the host record names as the latest, is no copy.
The inode keeps a file copy recognizable even if the host record lags, as it can after a power failure. Without a host record the nodes still wait, which loses no result.

## `forgotten_epoch`

See [the plans' settings](plans-name-their-settings.md).

## `lower_retention`, `expires`, `expiry_boundary`

These broke only a promise that [has been withdrawn](retention-at-least.md).

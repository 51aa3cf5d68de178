# One content for each revision

## The problem

A command read the configuration from one node, incremented the revision and sent the result to all nodes.
Two `site set-budget` commands at once left two contents under one number, and the retry then exited 0
without effect. Nodes also adopted any higher revision from a peer, so two spare nodes that were started
with a hand-edited file made the running nodes drop their replicas.

## Options

None of these was measured; they differ in what can go wrong.

| Option | Why not, or why |
|---|---|
| A lock file in the site directory | Administrators have their own copies of the directory. |
| Compare-and-swap on the nodes in ID order | Two commands that reach different first nodes both win. |
| A change decided in one sector's register | It stops when that sector stops, and on full disks, where the remedy is itself a change. |
| One Paxos round per revision, with the command as the proposer | Chosen. It needs no resident leader and no timer, and costs two more requests per node. |

The voters are the nodes that hold a replica. Counting all nodes would let two servers that were added but
not yet started cost a three-node site its tolerance of one failure. The price is that no change,
not even a revocation, is possible without a majority.

A node that loses its disk forgets its vote. Two contents would need that between the acceptance and the
distribution of an interrupted command, with the other accepting node unreachable. The checksums below
would then show the difference.

## Decided files and edited files

Ignoring the installed files whenever a node has a stored configuration was the first plan. It would
have let nodes that start from old disks accept revoked keys although their `access.json` is current. So each
document carries the checksums of its last 16 revisions instead. A file whose last checksum is wrong is never
stored or accepted from a peer, and runs no sector. It must run none because a lower retention period
applies without an epoch. The checksums guard against accidents, and are not signatures.

## Full disks

A reserve file alone fails: history refills the released space, 64 MB in under two minutes at 200
intersections. A free-space floor for history alone fails when another program fills the disk. With both, the
reserve is never larger than the floor, so history cannot take it. It is released when a change arrives and not
when the disk fills, since a growing log file would consume it first.

## Cached index rows

After a failed `fsync`, Linux keeps the bytes readable and never writes them. Remembering the failure
covered one process only, and truncating the file after it would leave a window for a crash. A copy now always
appends its 28-byte index rows again, which needs no state.

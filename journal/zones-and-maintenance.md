# Zones, large sites and maintenance

## Placement in zones

Placement already balanced the workers for the worst single failure, so a zone only had to become the unit of failure.
With 540 sectors on 18 nodes of 8 workers, every survivor of a lost zone fuses 5 or 6 sectors, which is the optimum.

Six fusions on five phases must collide. The greedy choice of phases left 81 to 85 colliding pairs per lost zone and one
triple. Simulated annealing leaves 70 to 77 pairs and no triple; the lower bound is 60. With 200 sectors on 12 nodes of 7
workers it removed the only collision. Four of the 144 workers have five primaries with all zones up, where four would do.

Preferring the nearest pair conflicts with leaving room: if all primaries and first standbys are in two zones, the loss of
one doubles the other's load. The first version lowered the weight of distance in four steps until the peak fitted. With 32
full sectors on 12 workers it ended at 10 near pairs, no more than without any preference. The preference now stays
strong, and a stronger cost caps each worker's fusions.

## A change at 13,500 intersections

`benchmarks/large_site.py` runs one real node with 90 replicas and eight workers on four cores. The longest
response of a worker was 6 to 10 ms without a change.

| | Longest response during a change, six probes |
|---|---|
| The configuration and the topology, 16 MB, pickled to each worker | 8 to 23 ms |
| Both passed as memory files, and requests forwarded in chunks | 8 to 12 ms |

The two parts were not measured separately. `status` takes 1.1 to 1.3 s. `init` takes 12 s, mostly for placement and
for writing 54,000 key files. Every sector still decides an epoch for each site revision, even if nothing of its own changed.

## Two valid keys for a pole

A replica learns a pole's boot from a hello, a relay or a decided plan, and must know which key that boot uses.

| Option | Outcome |
|---|---|
| Try both keys on each upload | It doubles the cost of every forged datagram, and grants would have no known key. |
| A key ID in hellos, relays and plans | Three formats grow for a state that lasts a few days a year. |
| 24 bits of the boot ID are a checksum under the key | Chosen. Only key derivation changes. A wrong match, once in 16 million boots during an overlap, lasts until the pole restarts. |

## New secrets for nodes

Sending secrets to each node with a request of their own would have missed a node that is down, and needed a second
mechanism for catching up. They are instead encrypted to each node's installed key and travel in the access list. The
price is that this installed key cannot be rotated without replacing the node.

## Removing poles

Plans address poles by row, so removal used to be refused. Keeping removed rows as tombstones would have left removed
intersections abstaining forever. The three plans that cross the epoch are now mapped to the new rows by pole ID, and objects
are carried over by intersection ID.

## Maintenance under load

`benchmarks/maintenance.py` runs the commands against 50 intersections on four cores, and subscribes to all of them.
The first real rollout from `compact` to `dense` made 385 results late and lost 2,450, although it was flawless in virtual
time. The workers were compiling kernels that only a rollout or large tokens reach. A node now warms up with both shipped
bundles and with a lagging pole. After that, no command made a result late, empty or an abstain, also with the primary killed
during `set-bundle`. Slowest results of 200 to 240 ms first looked like the cost of a new layout, but building the pipeline takes
4 ms. In the one run with the benchmark's own garbage collector off, only the failover exceeded 153 ms.

## The runbook under systemd

We ran the runbook's install and upgrade commands, except `sysctl --system`, in a Debian 12 container with
systemd. Its node was the primary of 25 loaded intersections. The upgrade between two commits with the same
kernels took 39 s, and made no result late. Three stalls at 24, 49 and 117 s after the restart made 275 results
late. Other programs were writing 34 GB to the disk that all three nodes shared, but we kept no trace to prove
that cause.

Reading the NTCIP 1202 MIB itself corrected our advice. A short `unitUserDefinedBackupTime` is restarted only by
the objects of its own table, and a `pedestrianButtonPushTime` of 0 also disables accessible signals.

# Placement, and changing a running site

## Problem

Sectors share nothing and there is no master, yet an operator's change must reach up to 200 replica
groups, survive a node that is down, and never disturb two replicas of one group at once.

## Distribution

| Option | Why not, or why |
|---|---|
| One command per change, sent to each group | A node that missed a command needs a log of commands, and so does a node with an empty disk |
| A site-wide consensus group | A master, for something that changes a few times a year |
| The whole site file with a revision; the highest wins (chosen) | Repeating a push is harmless, and a node that missed one polls the others every 3 s |

The file is only a target. Each group reaches it through its own epochs, so two administrators who
push different files under one revision get a 409 from nodes that have the other, but never two
answers for a frame.

An audit found that a node restarted with an empty disk served its old site directory until its
first poll succeeded: it accepted a revoked token and refused a new one, for 50 ms, or over 6 s if
the node that it polled was paused. It now polls several nodes at once before it serves anything.

Pole keys are derived from one root key and a generation number. The document that travels between
nodes then holds no secret, and is a few hundred bytes instead of 20,000 keys. The cost is that
every node can derive every key.

## Steps

The command divides a change into revisions that each move one replica per sector. A seeded test of
random targets found an endless loop in the first version: a primary hands over before it moves to
another worker of its node, and when all three replicas had to move, each step demoted the new
primary. Standbys now move first.

Removing a node that is down at first needed no confirmation. That is unsafe if the node is only cut
off (see epochs.md), hence `--destroyed`.

## Placement

A greedy pass places primaries, then second replicas by the load that each would inherit from that
primary's node, then third replicas. A local search then minimizes the sum of squared worker loads,
with all nodes up and with the worst one down. Reordering a group is free; moving a replica copies
its history, so it must gain more than a threshold.

Phases are chosen to be far from those of the sectors on the same workers. One greedy pass left two
of Bolinas's sectors 9 ms apart on one worker, less than a fusion takes; it now makes three.

## Measurements

`benchmarks/site_changes.toml`: eight revisions in 75 s, 200 intersections, five nodes, 12 cores.

| Run | Late | Abstains | Maximum latency | Rereads |
|---|---|---|---|---|
| First | 2,060 of 146,700 | 1,125 | 440 ms | All identical |
| After commits went from three fsyncs to two, takeovers got congestion control and refused requests were paced | 0 | 0 | 213 ms | All identical |

In the first run, three of the four clusters of misses began at a revision. The guess that starting
a replica blocks the loop was wrong: it takes 3.5 ms. All sectors were late together, which points
to the 12 cores being saturated. The machine was also less busy in the second run, so the gain
cannot be attributed to any one change.

## A node that dies during a move

Every command first waited for the moves of an interrupted earlier one. If the new member had died, that
wait could not end, and it also blocked the command that would replace that member, and any budget
change. We found this by listing what an operator needs in an outage, not through a failed run. An
unfinished move now holds back only the next move of its own sector, and not even that if the next one
replaces a destroyed node. The sector then has two retiring replicas.

## Measurements at 8e5d2e8b or earlier, from the manual

### Commands, HTTP and the client

`python benchmarks/user_interfaces.py SITE` prints these medians. They were measured with compiled
kernels, over loopback on a busy 32-core AMD EPYC VM. The first two sites are `polefuse up` on 5
cores and `polefuse up bolinas` on 10. The third has 200 sectors, **of which only one was running**,
so it shows the cost of a large site file and not of load.

| Intersections | 25 | 200 | 5,000 |
|---|--:|--:|--:|
| **Commands, s** | | | |
| `status` | 0.5 | 0.6 | 0.7 |
| `keys list` | 0.4 | 0.6 | 0.6 |
| `keys add-token`, `keys revoke-token` | 0.5 | 0.6 | 0.7 |
| `site pull` | 0.6 | 0.6 | 1.5 |
| `site set-budget`, which waits for the change to apply | 3.4 | 3.5 | 4.4 |
| `get` | 0.7 | 1.1 | 0.6 |
| `subscribe --count 1` | 0.8 | 1.0 | 0.9 |
| `export`, 300 frames to Parquet | 1.1 | 1.1 | 0.8 |
| **HTTP requests, ms** | | | |
| One saved result | 0.8 | 1.3 | 0.9 |
| An intersection's history, 300 frames | 80 | 115 | 87 |
| A sector's history, 300 frames of 25 results | 159 | 194 | 143 |
| `/v1/site` | 0.5 | 0.4 | 1.7 |
| `/v1/status` | 1.6 | 1.1 | 0.9 |
| `/metrics` | 2.9 | 10 | 2.2 |
| **Client calls, ms** | | | |
| `get_result` | 3.0 | 1.7 | 1.5 |
| `get_topology` | 0.6 | 1.0 | 24 |
| `subscribe`, until the next frame's result | 99 | 100 | 100 |
| `replay_results`, 300 frames | 84 | 73 | 80 |

Starting Python and importing libraries is most of the short commands' time.

For 13,500 intersections on 18 nodes, `python benchmarks/large_site.py` measures 12 s for `init` and 1.2 s for
`status`, with one real node and 17 stand-ins. A site change delays a worker by at most 12 ms there.
`serve` is ready after 4 s on the third site, and `up` serves results after 10 and 13 s
on the first two.

With 13,500 intersections on 36 loaded separate machines, `status` took 1.1 to 1.5 s, or
3 s without Python's bytecode cache. `site set-budget` took 13 to 15 s.

`python -m benchmarks.many_nodes` runs 100 real nodes on one busy machine. `status` took 1.3 to 1.5 s there, changes of tokens,
keys and certificates 2.3 to 2.8 s, and `site drain-node` 13.5 s. `site set-budget` took 7.8 s, or 2.8 s with a zone stopped.

### Maintenance under load

`python benchmarks/maintenance.py` runs the commands that change poles, the model and the keys against 50
intersections, while `polefuse.client` follows each of them. `--kill-at` kills a node one second into a command, and
leaves it down. These runs shared eight cores with a test suite.

| The node dies during | Late results | Abstains | Slowest result | Rereads that differ |
|---|--:|--:|--:|--:|
| No command | 0 | 0 | 216 ms | 0 of 676 |
| `site update-poles` | 74 | 244 | 333 ms | 0 of 597 |
| `site set-bundle` | 0 | 0 | 195 ms | 0 of 560 |
| `keys rotate-root` | 0 | 0 | 205 ms | 0 of 655 |

The late results and abstains of the second run began during `site revert-bundle`, and their cause is unknown.
Three more runs of that case, on ten idle cores each, had neither, and their slowest result took 139 ms.
A new model or layout occupies a worker for 13 to 24 ms per sector, so change a whole site outside the rush hour.
While a node is down, `keys retire-authority` refuses to run.

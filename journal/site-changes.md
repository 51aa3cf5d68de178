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

# Which withdrawn promises no node can keep

**Problem.** A reviewer model listed the promises that had become weaker since 0.3.0, and the pages that contradicted each other. A weaker promise is no fix. So each must either hold again,
or have two runs in which a node has the same inputs and must act differently. [An earlier entry](fault-model.md) had most of the runs. We compared each with the code, and two arguments did not cover what the product did.

## The product was wrong

| Case | What the argument had missed |
|---|---|
| Nodes that missed a restore or a revocation | It holds for a majority, or for nodes that reach nobody. [A minority that reached the restored nodes](bug-stale-nodes-vouch-for-each-other.md) served too. |
| An image across a partition | It holds for poles that reach one side. [The others now prevent the fork.](duplicate-nodes.md#the-poles-where-they-reach-both-sides) |

## Promises that hold again

| Case | Since |
|---|---|
| The last result reads 503 or 410 after a restart | [Two proofs](two-proofs.md) precede every delivery. |
| One outcome per frame only with one lost disk at a time | [No round guesses a gap](never-guess-a-gap.md), and the compound schedules check it with two and three lost disks. The table of guarantees still had the old condition. |
| The archive keeps a gap that an import has filled | [It fills holes.](archive-holes.md) Three docstrings still said that a lost frame is never served. |
| Two archivers write equal files, but a map applies only from its save | The first to write a minute decides. The manual no longer claims equal bytes. |

## Runs that no node can tell apart

| Case | One run | The other | What the node must do |
|---|---|---|---|
| A cut-off node accepts a revoked token | Its peers have revoked it. | Its peers are down. | Serve its history, as a lone survivor must. It has no quorum, so it holds no result that is later than the cut. |
| All machines return to snapshots with a revoked token | It was revoked after the snapshots. | The power failed at that time. | Serve. Only the site directory differs, so `status` reports it. |
| `--keep-credentials` keeps a revoked token | Every record of the revocation is lost. | There was none. | Ask the operator, as the command does. |
| A majority that missed new credentials serves | The others were restored. | The others are down, and an impostor has their addresses. | Serve. A notice signed with the old root key would separate the runs, but that key is the one that was given up, and a replacement server lacks it. |
| One node serves until a slow handshake ends | Its peer is slow. | Its peer is down. | Serve after a timeout of any length. |
| The gap of a restart of two members reads 410, not `outage` | They were down. | They were snapshotted, served, and were reverted. | Declare it lost. We had called that a choice while the poles keep running. But with the radio down, the second run delivers `no_evidence` and the poles see nothing either, so `outage` would be a second outcome. |
| One disk is empty and another node is down: the sector waits | The disk was lost, and the node failed. | The original disk serves with that node, across a partition. | Wait. Poles can show the second run, but cannot rule it out. |
| One node is down and another lacks its host directory: changes wait | The directory was deleted. | The volume is a snapshot from before a decided change. | Wait. Revocations and `--destroyed` need no such vote. |
| Nothing is served after clocks that were ahead | They were ahead, and are right now. | They were right, and are behind now. | Wait. Those frames already have outcomes in both runs. |
| A cut-off node serves expired frames, or misses a lower period | Its peers have served on, or lowered the period. | They are down, or its clock has stepped. | Keep them, since [a deletion is final](retention-at-least.md). |
| Two members use earlier settings | The third knows a later epoch, which one of them has lost. | There is none, and the third is down. | Serve, and [pause when it returns](plans-name-their-settings.md). |

The accuracy with a quarter of the poles, and the abstains of a small budget, are not of this kind. They are measurements, in [the audit](audit.md) and [their own entry](bug-K39-small-budget-abstains.md).

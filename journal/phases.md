# Sector phases and placement

## Problem

Phases were spread as evenly as possible, so every sector woke its three workers alone and ran on
cold caches. With 200 sectors on 12 × 7 workers they were also crowded: after a node's death, two
fusions on one worker could start 6 ms apart.

## Options

Four sectors on three workers, Server-Sent Events, 8 s. The three variants ran at the same time on
five cores each, twice. Those sets of cores differ in speed by several percent.

| Phases in ms | ms of CPU per sector and frame | Latency p50 |
|---|---|---|
| 0, 24, 50, 74 (before) | 18.9, 19.5 | 86, 87 ms |
| 0, 0, 50, 50 | 17.2, 18.6 | 87, 91 ms |
| All 0 | 15.2, 17.5 | 96, 97 ms |

One phase is cheapest, but it puts a worker's whole period of work in one queue. A small VM at 45%
load would finish 45 ms after a `dense` frame closes at 112 ms, which is past the takeover at 150.
That was calculated, not run.

## Choice

Share phases wherever it makes no fusion wait. Two sectors that have the same primary worker, or
would have it after any one node's death, get different phases; other sectors of a worker get equal
ones; and the workers of one node differ if they can, because they share its disk and network.

| Grid | Smallest gap between a worker's fusions, 200 sectors on 12 × 7, one node dead |
|---|---|
| 1 ms (before) | 6 ms |
| 25 ms | 0: the search found no colouring with four phases |
| 20 ms | 20 ms |

20 ms is also the interval between batches, so timers of different phases coincide too. A worker
has 0.50 to 0.67 distinct phases per replica, instead of 1.

## Placement

Primaries were already even: at most 2 per worker for 8 sectors on 3 × 2 and 3 for 200 on 12 × 7,
with any node dead. Groups now prefer one worker index, which lets pairs of sectors share a phase on
all three replicas, and cuts connected pairs of workers from 12 to 6 and from 548 to 382.

A strong preference alone put four primaries on one worker of the large site. Its cost looked fine,
because that worker had fewer standbys. A weak one did not find the two groups of the small site.
Both are computed, and the lower peak of fusions wins; 200 sectors take 1.4 s instead of 0.7. The
search is local: 200 sectors on 16 × 5 workers reach four fusions after a death, where three could do.

## After a drain

Draining one of four nodes used to append each new replica last and keep every other priority. On
2-core VMs, the next node failure then gave one survivor six of eight sectors, and 515 results were
late. Now any change that places a replica may reorder all groups. In 24 such drains, the most
sectors on one worker after a further failure fell from 3 to 2. Phases cannot change, so two of them
may still fuse at the same instant, as in 18 of those drains. A cost term against that left 15, and
unbalanced one drain, so it was removed.

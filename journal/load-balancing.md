# Roles that follow the load

## Problem

Placement counted poles. At 13,500 intersections, [each server's busiest core](where-the-time-goes.md) was 85% busy against a mean of 72%,
a downtown fusion took 9.0 ms against 5.4, and VMs differ in speed by a factor of two. A primary moved only once its worker was saturated, and came
back after a back-off. `status` assumed that a role costs the same on every machine.

## Options

| Option | Outcome |
|---|---|
| A node proposes a site revision with new priorities | Not built. Each revision sends the whole configuration to every node and adds an epoch to every sector, nodes would need an administrator's authority, and the operator's `site.toml` would always be outdated. |
| An elected coordinator computes all roles | Not built. It needs an election and every worker's load. A linear program, below, bounds what it could gain. |
| Each group orders its own members, in memory (chosen) | One message per second and peer, which leaves with a frame's. Ownership already followed a list of priorities, so only that list changed. |
| Twice as many workers as cores, unpinned, so that the kernel balances a node | Far worse: see the runs below. |
| A node moves a replica between its own workers | Not built. It needs no history copy, but it restarts the replica and changes its URL, so the group would lack a voter and subscribers a stream, at the busiest time. |

A member needs the cost of a role that it does not hold. It takes the work that the holder measures, and multiplies it by its own slowness. A fixed
computation of 60 µs measures the speed of a core. On a Xeon VM it alternated between two values a factor of two apart, as the other thread of
the core idled or ran, so we use a trimmed mean of 16 instead of a median. Four probes a second cost 0.9% of a lightly loaded server, and there is now one.

## In a model

`python -m benchmarks.role_balancing` runs the production balancers of 540 sectors on 144 workers against linear loads with 15% of noise. A fifth
of the sectors cost three times the others, machines differ by up to a factor of two, and each worker's probe is wrong by about 5%. Cells give the
busiest worker relative to a perfect division, with all zones up and at once after the worst zone's loss. They are means of two seeds.

| Two sectors per shard | Configured roles | After 1 min | After 5 min | Moves per minute: first, last |
|---|---|---|---|---|
| Equal sectors and machines | 1.17, 1.07 | 1.20, 1.18 | 1.23, 1.18 | 18, 6 |
| Uneven machines | 1.52, 1.44 | 1.29, 1.23 | 1.31, 1.22 | 112, 6 |
| Also downtown sectors, scattered over the shards | 2.04, 1.83 | 1.46, 1.42 | 1.42, 1.36 | 139, 4 |
| Downtown sectors that share shards | 2.24, 2.17 | 1.56, 1.65 | 1.60, 1.65 | 158, 7 |
| The same after `rebalance --measure-s` | 1.59, 1.58 | 1.48, 1.42 | 1.48, 1.42 | 118, 3 |

Larger shards are coarser. With scattered downtown sectors, the peak after a loss fell from 1.91 to 1.54 with three sectors per shard, and from 1.99 to 1.53 with four.

**The busiest worker is not near the mean when sectors are that uneven.** A worker has about two primaries, and the balancer can only choose among three
workers for each. A linear program that may split primaries at will still gave 1.49 after a loss, for one such site whose downtown sectors shared shards, and 1.04
once placement knew the costs. The rest is granularity. That is why `rebalance --measure-s` remains.

The search's constants hardly matter. With three sectors per shard, the peak after a loss was 1.54 as shipped, 1.69 with an exponent of 3, 1.54 with 12,
1.52 with a third of the margins and three times the moves, and 1.57 with an exact probe.

**On a perfectly even site the balancer does slight harm.** Its errors in speed make a few moves look good. With errors of 10%, the peak after a loss rose
from 1.07 to 1.24. We did not measure the error between real machines.

## On real processes

`benchmarks/zone_loss.py` ran on a 32-core EPYC VM, with six nodes in three zones on 12 pinned cores, shards of two sectors, and 50, 20 or 8 objects per intersection.
"Slowed" means that real-time processes took 30% of one surviving node's cores and 15% of another's. Each row is one run of `9c856dc0`, with seeds from 4200. Steal was at most 0.7%,
and the generator's lag at p99 was 15 to 17 ms, or 34 ms in the first row. Abstains are those for overload or failover.

| Intersections | Mean, busiest load before the loss | Forecast | Busiest in the next 4 s | Late, abstains from 20 s to the loss | After it |
|---|---|--:|--:|---|---|
| 1,200, in sectors of 100 | 30, 50% | 67% | 61% | 0, 0 | 0, 0 |
| 1,600 | 53, 70% | 87% | 78% | 0, 0 | 0, 0 |
| 1,200, slowed | 53, 63% | 98% | 87% | 0, 50 | 50, 100 |
| 1,600, slowed | 68, 84% | 118% | 95% | 0, 200 | 50, 4,175 |
| 2,000, slowed | 77, 96% | 114% | 97% | 50, 7,706 | 1,025, 16,137 |
| 1,600, slowed, two workers per core; invalid by one stall of 0.9 s | 57, 74% | 120% | 92% | 2,725, 10,049 | 3,600, 17,589 |
| 2,000, slowed, two workers per core | 63, 81% | 99% | 94% | 5,775, 66,871 | 5,650, 61,288 |

The forecast was about 10% too high, and its limit of 65% denied two sites that survived. A group's second member does less once the third is gone, because it
then receives no uploads, so it now counts with 0.85 of a standby's work. The limit is now 75%.

The second series had 18 pinned cores and the default of three sectors per shard, at `fb770e20`, beside `01a55688`, which has neither shards nor balancing. The two changes
were not measured apart. Seeds are from 4300, and steal was at most 1%.

| Intersections | Commit | Mean, busiest load before the loss | Forecast | Busiest in the next 4 s | Late, abstains before the loss | After it | Slowest after it | Lag at p99 |
|---|---|---|--:|--:|---|---|--:|--:|
| 1,400, slowed | `01a55688` | 50, 81% | 102% | 89% | 25, 626 | 0, 400 | 212 ms | 22 ms |
| | `fb770e20` | 28, 41% | 53% | 58% | 0, 0 | 150, 0 | 311 ms | 20 ms |
| 1,900, slowed | `01a55688` | 66, 82% | 106% | 98% | 0, 2,873 | 50, 4,253 | 263 ms | 21 ms |
| | `fb770e20` | 40, 52% | 67% | 70% | 0, 75 | 150, 0 | 278 ms | 33 ms |
| 2,500, **invalid** | `fb770e20` | 57, 67% | 92% | 82% | 500, 5,428 | 75, 1,478 | 262 ms | 72 ms |

In the two valid runs, 41 moves made no result late and caused no abstain in the second that followed each. At 1,900, they lowered the busiest worker from 74% to 52% within 30 s, while the
mean fell from 47% to 40%. The generator's 14 cores were 64% busy there and 83% at 2,500, so it limits this machine before the servers do.

**The forecast of the load was right within 5 points, but those two sites were late all the same.** Two frames of a shard missed the deadline at the takeover itself. We have no trace of
them. A new owner's first frame costs 1.7 times the usual, and a replica that has never fused also takes 7,400 page faults in it, for 63 busy intersections.

We tried to find the size of shard from which a takeover is late, so that `status` could say so, but the machine had 12 to 40% steal and the runs were invalid. They did show that the slowness of a
lightly loaded worker reads too high on a contended core: 4 to 9, where its CPU time alone gave 1.3. Each wake-up waits about as long whatever follows it. The forecast then errs towards "no".

The second series also showed that `status` gave every sector but a shard's first no quorum, and so denied every loss. The first series had hidden that, since all its forecasts were over the limit.

## Phases

Sectors of one worker used to share phases unless a failure could make both its primaries. Now any two can become that, so sectors of over 150 poles get different
phases. With 180 shards on 144 workers, 12 of 540 replicas share a worker and a phase, instead of 376. What that costs in wake-ups was not measured.

## What else grew with the site

| | Before | After |
|---|---|---|
| Placing 540 sectors on 18 nodes | 14.8 s | 2.7 s, and 1.4 s as 270 shards |
| The same on 69 nodes | 43.8 s | 4.0 s |
| Rows that `status` prints for 540 sectors | 540 | The worst 30 |

Placement now evaluates workers and candidate groups as arrays. It gave identical groups in five of six sites; in the sixth, rounding broke a tie differently. Most of `init` is now the
flushing of 54,000 key files. Writing them all before flushing any took 5.2 s per 20,000 instead of 7.3, which was not worth a change.
Assembling the status of a node with 2,250 intersections takes 3 to 4 ms, whatever the number of nodes.

**Sixty new nodes on three cores had not finished their bootstrap after seven minutes.** Each asked all others for their configuration votes once a second, and started again unless enough answered
in one round. After three failed polls it also asked all the rest. Those requests made each other time out. A node now asks 20 voters at a time and keeps their answers, and widens a failed poll
by a factor of four. The same sixty then took 83 s, and a node without a replica used 1.2% of a core.

With 200 nodes of one replica each on 32 cores, `benchmarks/many_nodes.py` took 58 s to bootstrap, 1.1 s for `status`, 4.5 s for a change of the access list, 11 s for a budget and 19 s for a drain.
The median node used 5.0% of a core. With 6 such nodes, on another machine, it used 5.2%.

We did not examine reconnections and history copies at this size. Every sector still decides an epoch for each site revision, and we did not measure what that does to frames under load.

## Measurements at 8e5d2e8b or earlier, from the manual

### A zone loss on one machine

`python benchmarks/zone_loss.py --intersections N --stolen [0,0.3,0,0,0,0.15] --loss-s 42 --after-s 12` runs six nodes in three zones on 18 pinned
cores, with uneven sectors. Two of the surviving nodes lose 30% and 15% of their CPU time throughout. Each row is one run, with no steal time.

| Intersections | Mean and busiest worker | Busiest after the loss | Predicted by `status` | Late | Slowest | Generator's lag at p99 |
|---|---|---|---|---|---|---|
| 1,400 | 28%, 41% | 58% | 53% | 150 of 756,000 | 311 ms | 20 ms |
| 1,900 | 40%, 52% | 70% | 67% | 150 of 1,026,000 | 278 ms | 33 ms |

All late results came in the three seconds after the loss. [The journal](load-balancing.md) has the other runs.

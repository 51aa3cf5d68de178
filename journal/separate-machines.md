# Running on separate machines

The virtual clock and loopback both hide what a packet, a wake-up and an fsync cost on a small VM.
[docs/measurements/performance.md](../docs/measurements/performance.md#separate-machines) has the last runs; the others are here.

| Three 2-core servers, MTU 1,500 | Result |
|---|---|
| 200 intersections, `5f9b1db`, JSON | 95% late, median 640 ms, with almost no tokens flowing: the fixed cost per frame saturated the servers |
| 200, smaller plans, one grant datagram, binary stream, no fault | 192 of 60,000 late, 2.5 ms per result |
| 100, half of them loaded; power loss, partition, pause | 48 of 45,000 late, the first at the power loss, 263 ms at worst |

The last run was not overloaded, so the schedule itself was too tight. Fusing during phase 1 and
[taking over 20 ms earlier](takeover-timing.md) brought the worst case to 237 ms. The two were not
measured apart, and the later run had other VMs.

## Wrong guesses

- **1 ms per result would fit 5,000 intersections into 96 cores.** That is only 50 cores, but with
  the tunnel and steal time the machines were about 80% busy. Frames queue on a worker long before it
  is full, and shedding turned 28% of them into abstains. Twice the cores shed nothing.
- **An idle sector is cheap.** Without any pole, the same servers were about 30% busy. Replication,
  timers and fsyncs were the part to attack next.
- **Machine clocks stay within 20 ms.** One drifted by 112 ms, and a load machine with such a clock
  reported 15% late results. The load generator now follows the median clock of each sector's replicas.
- **Half a core of load generator per sector.** It needed about 0.7, until [it was reworked](load-generator.md). Eight sectors on eight cores
  lagged by up to 67 ms at p99, and five or six were usually valid.

Debian's build of CPython ran a pure-Python loop 11 to 18% faster than our unoptimized one, so the
last runs use it. Its gain on the server was not measured alone.

## Before and after halving the CPU time

| Run | Before | After |
|---|---|---|
| 200 on three 2-core servers, one dead | 2.7% late, 13% abstains, 81% CPU | None late after a single power loss, about 60% CPU |
| 5,000 on 96 cores, one power loss | 2% late, 29% abstains | None late, under 50% CPU |
| 5,000 on 192 cores | 39 of 15 million late | Not run again |

We tried 1,000 intersections first, and then made two short runs at 5,000, on an earlier commit than the
documented ones. Neither had a late result. In the first, the server was never restarted. In the second,
the slowest result took 248 ms while the simulated subscribers lagged by up to 94 ms: their 25 streams
per dead replica all retried TLS at once. With that fixed, the slowest took 210 ms.

The small servers remain the hard case. Losing one of three moves 50% more work to each survivor, where
one of twelve moves 9%, and the tunnel takes a fifth of two cores. `dense` sends 100 grant datagrams a
frame against 24. Window grants for it lost a point of accuracy or doubled the uploads, and halving a
busy survivor's grants showed no gain, so neither was kept.

The small servers shared a network with the 5,000-intersection runs, so they got their MTU of 1,500 from
their routes rather than from the device. 5,000 intersections were not tried at that MTU.

## What economy plans cost on large servers

[Economy plans](economy-plans.md) were made for the small servers, so we checked them on large ones first
at 1,000 intersections. On `a6e5a4b`, one half-second sample above a share of 0.53 on any member kept them
on, and `dense` scored 97.3 on servers that were 42 to 52% busy. They now follow an average, and the share
leaves out the disk threads. Some of the cost remains:

| 5,000 intersections, other seeds and VMs | Before economy plans | `2c64a57` |
|---|---|---|
| `compact`: accuracy, abstains, slowest | 98.4, 10, 210 ms | 98.2, 105, 204 ms |
| `dense`: accuracy, abstains, slowest | 98.1, 683, 234 ms | 97.6, 846, 223 ms |
| `dense`: false alarms per intersection-hour | 28 | 37 |

Neither version was late, so here the half point buys only margin. The runs did not record how many
frames used economy plans. The threshold assumes that a failure adds 0.2 to a worker's share, which is
too much for twelve servers. A threshold that depends on the placement was not tried.

## The measured frame timing on real machines

The first runs of the [new timing](frame-timing.md) used 200 intersections and seven faults, beside
release 0.1.0 on other VMs of the same cluster.

| | Late of 260,000 | Where | Median | ms per result |
|---|---|---|---|---|
| 0.1.0 | 350, up to 383 ms | 1% loss between two survivors | 92 ms | 0.61 |
| New timing, `compact` | 150, up to 781 ms | A node that sent but did not receive | 66 ms | 0.77 |
| New timing, `dense` | 302, up to 736 ms | The same, a resumed node, a partition | 103 ms | 0.92 |

The datagram transport removed the old failure. The new one had passed every test in virtual time. After
its fix, both bundles were on time through twelve faults, in one run each.

We tested New York at a sixth of its size first, with the same load per server. That was late even before
the fault, so we did not run the full size. Half that load was still late for a second after the power
loss. Its traces show fusion taking up to 40 ms instead of 6, and votes 70 to 80 ms, while takeovers were
scheduled from the durations before the fault. Scheduling from the worker's queue is the next thing to try.

### Three 2-core servers with that timing

Each run lasts 215 s, with an MTU of 1,500. It has one fault at a time: a power loss, a pause, a
partition from the peers, 60 ms of delay, 5% loss, a one-way partition in each direction, a slow disk, busy
loops, and a restart with an empty disk. Finally one server stays down, with 1% loss between the survivors.

| Intersections | Late | Abstains | Median, slowest | Accuracy | CPU | Highest steal |
|---|---|---|---|---|---|---|
| 200 | 0 of 430,000 | 0 | 56, 179 ms | 97.7 | 33-49% | 3% |
| 200, `dense` | 0 of 430,000 | 0 | 95, 210 ms | 97.3 | 34-44% | 3% |
| 300 | 125 of 645,000 | 25 | 64, 283 ms | 97.6 | 43-59% | 5% |
| 500 | 16% | 48% | 142, 961 ms | 44.7 | 69-76% | 12% |

The target of 500 intersections is missed. `dense` has little margin at 200: two shorter runs on other
VMs had 25 and 75 late results when a server stopped receiving.

### Three 8-core servers with that timing

The zones are 10 ms apart, and the MTU is 60,000. Each run lasts 80 s. One server loses power after
30 s, and returns 15 s later with an empty disk.

| Intersections | Late | Abstains | Slowest | ms per result | Survivors' CPU | Highest steal |
|---|---|---|---|---|---|---|
| 1,125 | 75 of 900,000 | 25 | 351 ms | 0.64 | 52-54% | 6% |
| 1,500 | 350 of 1,200,000 | 75 | 354 ms | 0.65 | 66-68% | 2% |
| 2,250 | 2.7% | 3.5% | 925 ms | 0.57 | 81-87% | 3% |

In the first two rows, every late result was in the 3 s after the power loss, while the survivors took
over many sectors at once. The last row has the load per core of 13,500 intersections on 144 cores, so
that target is missed.

## After the takeover, shedding and CPU work

Each row is one run. Late includes outcomes that never arrived. Steal is the highest average of a server in the periods
that we looked at, and lag is the worst load machine's p99. `packed` means one packed stream per sector; the other runs
have one binary stream per intersection. No run broke a promise other than P1.

These runs lasted 100 s, with a power loss, a pause, a one-way partition in each direction, 60 ms of delay and 5% loss.

| Commit | Servers | Intersections | Late | Slowest, ms | Steal | Lag, ms |
|---|---|---|--:|--:|--:|--:|
| `ceb01b7` | 3 × 2 | 300 | 2,212 | 458 | 6% | 10 |
| | | 400 | 11,397 | 437 | 15% | 17 |
| | | 500, two of three shards | 22% | 2,768 | 15% | 15 |
| | | 200, `dense` | 0 | 208 | 20% | 52, invalid |
| | | 400, `dense`, one of two shards | 5.7% | 819 | 12% | 21 |
| | 3 × 8 | 2,250, 11 of 12 shards | 11% | 2,820 | 10% | 35 |
| `18c26df` | 3 × 2 | 200 | 50 | 271 | 11% | 9 |
| | | 300 | 0 | 219 | 0% | 9 |
| | | 400 | 608 | 317 | 38% | 24 |
| | | 200, `dense` | 175 | 271 | 4% | 13 |
| | | 300, `dense` | 2,510 | 402 | 7% | 12 |
| | 3 × 8 | 1,500 | 7,774 | 544 | 14% | 27 |

These had one server stopped or without power.

| Commit | Servers | Intersections | Duration | Late | Slowest, ms | Steal | Lag, ms |
|---|---|---|--:|--:|--:|--:|--:|
| `ceb01b7` | 3 × 2 | 300, two groups | 90 s | 1,400 and 6,188 | 782 | 6% | 13 |
| | | 400, three groups | 90 s | 803, 37,021 and 39,355 | 2,787 | 3, 15 and 15% | 29 |
| | 3 × 8 | 1,125 | 90 s | 259 | 343 | 8% | 15 |
| `6ca194c` | 3 × 8 | 1,500, `packed` | 50 s | 647 | 323 | 15% | 25 |
| | | 2,250, `packed` | 50 s | Unknown; we stopped its final reread | | 28% | |
| `9376b3e` | 36 × 8 | 13,500, `packed`, a zone lost | 40 s | 5,542 | 602 | 30% | 48 |

What they showed:

- **The VM matters more than the load.** 300 intersections passed beside 200 that failed, and three groups with the same
  400 had 803 to 39,355 late results. For equal work, one server's workers used 16% of it and another's 26%.
- **A worker gets about 55% of a core here.** At 400 intersections, the tunnel and the VM's link to its host took 27% of a
  server at a higher priority, or 33 µs per packet. A server handles 100 packets per sector and frame, or 67 with `packed`.
- **We suspected queues in the tunnel,** since traces said that uploads were slow. A ping beside the late frames still took
  2 to 6 ms on average, so the queue was in the worker. Unpinning the workers every other 20 s in the five 90 s runs made no
  clear difference, and each switch itself made results late.
- **A sector could stay dead.** With one server down, a few slow frames raised the takeover timeout beyond the live frames,
  and only a decided frame lowered it. It lasted after all load had stopped. The timeout now has a limit.
- **`status` promised survival to sites that were late.** It predicted the workers' CPU time well: 53 and 63% of a core,
  where the loss gave 52 and 65%. But its limit of 85% could not be reached. It now counts all work and steal on a pinned
  worker's core, against a limit of 65%. That is pessimistic, since it scales steal with the load: it predicted 64 and 99%,
  where the loss gave 56 and 91%.
- **`polefuse trace` timed out on 13,500 intersections,** because it opened 1,620 TLS connections at once. With 32 sectors
  at a time, it took 7 s and every sector answered.

The documented runs used `b70dc9c`. Their servers had no bytecode cache, except at 7,200 intersections and at the start of the
run on 144 cores, so a restart took about 7 s. We chose 288 cores because 1,500 intersections on three servers had been late.
Among 36 shared VMs, one had 30% steal or more in every run, so no number of them that we tried was on time.

**A slow server is still open.** At 7,200 intersections, one server returned with 57% steal. It owned frames again, standbys
kept taking them over, and 861 results of its sectors were late within 35 s. The busy loops among the 46 faults last
only 4 s, and did not show this.

## The same faults on one machine

`audit/machine_faults.py` played the 46 faults on three nodes in network namespaces, with two pinned cores each and 200 intersections.
The load had six more cores of a 32-core VM, whose other cores ran unrelated jobs. Each row is one run, after the
[changes to a busy failover](bug-late-failover-between-busy-workers.md). There is no run without them.

| Run | Late of 960,000 | Median, slowest, ms | Abstains | Accuracy | Poles' lag at p99 and at most, ms | VM idle | Load average at the end |
|---|--:|---|--:|--:|---|---|--:|
| `compact` | 0 | 50, 196 | 0 | 97.7 | 41, 159 | 16 to 77% | 74 |
| Field world | 0 | 52, 222 | 2,518 | 93.5 | 69, 715: **invalid** | 35 to 76% | 15 |
| `dense` | 0 | 84, 247 | 4,830 | 96.2 | 141, 695: **invalid** | 18 to 42% | 50 |

Every promise held in all three. Two are invalid because the load generator fell behind, and they were not repeated. All but 16 abstains were in
incidents in which the poles lagged by over 90 ms. The slowest traced frame was published at 230 ms, after waiting for such uploads until 206 ms.

These runs do not clear the failures on separate machines. Steal was at most 2%, no tunnel took CPU time, and workers used 22 to 29% of a core with `dense`.

A first `dense` run was abandoned. The runner did not end a delay for 40 s, so later faults overlapped. It now stops if a fault would start late.

The audit seeds 930001 (`gray`) and 930035 (`slow-sensors`) both passed, on four cores each at a load average of 40. Their slowest results took 168 and 162 ms.

## Three 2-core servers with shards

Question: on loopback one core now serves 150 intersections through a kill, so three 2-core servers should hold 500. Loopback has no
packet cost, no steal and one shared disk, so only separate machines can say whether they do, and what uses the time if they do not.
Three sets of servers, with 300, 400 and 500 intersections, play the 46 faults at the same time.

These runs used `8e5d2e8b`, seed 42301, the full load generator and shared streams. All three are **invalid**, because some load machines lagged. Nothing was lost, differed or exceeded a budget.

| Intersections | Late or missing | `overload` and `failover` abstains | Mean steal of the three servers | Load machines that lagged | Highest lag of the poles at p99 |
|---|--:|--:|---|---|--:|
| 300 | 4,225 of 1.44 million | 825 | 1, 9, 3% | 1 of 3 | 52 ms |
| 400 | 6,083 of 1.92 million | 5,626 | 22, 3, 4% | 1 of 4 | 121 ms |
| 500 | 205,745 of 2.4 million | 699,236 | 7, 42, 29% | 3 of 5 | 275 ms |

**The cause is a slow survivor, and not the packets.** At 300, 95% of the late frames came in one power loss, during which a survivor had 60 to 70% steal. At 400, 90% came in four faults,
during each of which a survivor had 35 to 58%, while the other survivor still had idle time. Steal rose and fell within 2 to 3 s. Without a fault, the servers with 400 were 48% idle:
polefuse used 0.6 of their two cores, and the tunnel 0.3, for 9.4 packets per result in all. So the packets add half to the cost, and bursts of steal take the rest of the reserve.

## Measurements at 8e5d2e8b or earlier, from the manual

### Separate machines

These runs use `polefuse simulate` on shared AMD EPYC VMs with Debian's
Python 3.11, with 15% radio loss and bus herds in the first 40 s. Traffic crosses a user-space tunnel that costs a server
about 33 µs per packet, or a third of its busy time. The VMs differ in speed by up to 2 times, and each row is one run.
[The journal](separate-machines.md) has the earlier runs. No run had a conflict, an overrun, a lost result
or a differing reread.

Each intersection has its own subscriber, except in the rows marked *packed*, where each sector has one packed stream.
Late includes outcomes that were never streamed, and the abstains exclude `no_evidence`. Steal is the highest average of
any server, from samples that cover part of the run. The median, and the lag at its 99th percentile, are
the highest of any load machine. An asterisk
marks a run in which one or two load machines lagged enough to make their reports invalid.

#### Three 2-core servers

The MTU is 1,500. These runs last 480 s, and play 46 faults, one at a time.

| Intersections | Late | Abstains | Median, slowest | Accuracy | Steal | Lag |
|---|---|---|---|---|---|---|
| 200 | 0 of 960,000 | 0 | 63, 233 ms | 98.0 | 4% | 15 ms |
| 200, field world | 25 of 960,000 | 125 | 64, 258 ms | 94.2 | 9% | 12 ms |
| 200, `dense` | 394 of 960,000 | 1,382 | 95, 429 ms | 96.7 | 5% | 17 ms |
| 300 | 0.7% | 2.8% | 145, 614 ms | 90.9 | 2% | 382 ms\* |
| 400, `dense`, packed | 2.7% | 8.4% | 105, 737 ms | 84.8 | 6% | 27 ms\* |
| 500, packed | 4.0% | 18% | 87, 1,088 ms | 77.4 | 5% | 13 ms |

Two more runs had 200 intersections for 150 s, and one server lost power after 20 s.

| The two survivors | Late | Abstains | Median, slowest | Accuracy | Steal | Lag |
|---|---|---|---|---|---|---|
| They lose 1% of the packets between them | 125 of 300,000 | 75 | 71, 320 ms | 98.0 | Not recorded for one | 23 ms |
| One loses a third of its CPU time | 99 of 300,000 | 375 | 69, 279 ms | 97.8 | 3% | 13 ms |

In the first row, 100 of the late results coincided with a vote that took 149 ms to write. The targets were no late result
at 500 intersections, at 400 with `dense` and in these two runs, and a slowest result of 180 ms at 200. All are missed.

#### 8-core servers in three zones

The zones are 10 ms apart, and the MTU is 60,000. One zone loses power for 20 to 70 s, and one of its servers returns with
an empty disk. A sector's budget is changed during each run, and every node's status is polled every 2 s.

| Intersections | Cores | Duration | Late | Abstains | Median, slowest | Accuracy | Steal | Lag |
|---|---|---|---|---|---|---|---|---|
| 13,500, packed | 144 | 90 s | 0.54% | 6.3% | 119, 1,057 ms | 91.1 | 15% | 223 ms\* |
| 13,500, packed | 288 | 300 s | 12,000 of 40.5 million | 10,773 | 77, 547 ms | 98.1 | 36% | 47 ms\* |
| 7,200 | 288 | 150 s | 886 of 10.8 million | 125 | 77, 383 ms | 98.1 | 57% | 43 ms |

The target was no late result in the first row, and no run met it. In the second row, a third of the late results came
before the fault. In the last row, the power loss and the budget change made nothing late at the time. Of its late results, 861
belonged to sectors with a replica on the one server that had 57% steal.

A result took 0.59 ms of server CPU time in the second row. At a similar load per worker and without faults, it took 0.58 ms
with 500 intersections and 0.50 ms with 1,125.

In the last row, the returning zone had all its 4,475 TLS subscribers back 15 s after its servers were started, and 9 s
after the last of them was running.

### Sizing

With `compact`, allow one core for each sector of 25 intersections. That is three quarters of the load per core that met
every deadline above. It left the servers 28% busy, and 36% without a zone. `dense` was late at 200 intersections, so we
suggest 1.5 cores per sector for it, which was not measured. The cores must be dedicated, because a single server with much steal time makes results late.
At rush hour, `polefuse status` predicts whether your own servers would survive a loss.

| Intersections | Servers | Basis | Disk per day, for each of three replicas |
|---|---|---|---|
| 150 | 3 × 2 cores | Measured with 200 | 43 GB |
| 600 | 3 × 8 cores | Scaled | 0.17 TB |
| 7,200 | 36 × 8 cores | Measured; 0.008% were late | 2.1 TB |
| 13,500 | 69 × 8 cores | Scaled | 3.8 TB |

The servers must meet the limit on distance. Without a zone, an 8-core server sends
and receives 34,000 packets a second in all. A link of 1 Gbit/s is enough, and then limits the speed of a
rebuild.

#### Larger sites

Sectors share nothing, so the result path has no central limit. The configuration has one: a node refuses more than 64 MiB,
which is about 110,000 intersections. A larger region must be split into several sites. The last column is extrapolated.

| | 13,500 intersections | 300,000 intersections |
|---|---|---|
| 8-core servers | 69 | 1,500 |
| Binary streams from two replicas | 2 Gbit/s | 45 Gbit/s |
| Size of the configuration | 7 MB | 157 MB |
| Data that one site change sends to all nodes | 0.5 GB | 236 GB |
| Time and memory to load the site file | 1.2 s, 17 MB | 26 s, 380 MB |
| Requests per second from each dashboard tab | 35 | 750 |

## Three 2-core servers on the release

The same three loads ran again with the source of 0.4.0 and seed 42302, after the [changes for slow survivors](slow-survivor.md). These were new VMs with far less steal, some without AVX-512, so the
difference from the runs at `8e5d2e8b` is not the code's gain alone. All three runs are **invalid**. Nothing was lost, differed or exceeded a budget.

| Intersections | Late or missing | `overload` and `failover` abstains | Mean steal of the three servers | Idle | Load machines that lagged | Highest lag of the poles at p99 | CPU time per result |
|---|--:|--:|---|--:|---|--:|--:|
| 300 | 750 of 1.44 million | 450 | 5, 6, 4% | 49% | 2 of 3 | 58 ms | 0.54 ms |
| 400 | 875 of 1.92 million | 1,851 | 2, 4, 5% | 40% | 1 of 4 | 35 ms | 0.52 ms |
| 500 | 9,606 of 2.4 million | 54,539 | 1, 2, 3% | 33% | 4 of 5 | 477 ms | 0.51 ms |

At 300, a flapping partition and a power loss made most of the late frames, by at most 35 ms. At 400, one pause made half of them. At 500, most faults made some frames late, with almost no steal.
That is a shortage of CPU time: three servers that are two thirds busy leave two survivors nothing. About 0.3 of each server's 1.3 busy cores is the tunnel. So 500 needs about a third less work per result,
from the [CPU time](frame-path-budget.md) and the [packets](packets.md) together. We did not repeat the run of 200, in which release 0.3.0 had no late result.

## Three 2-core servers with the rule of two proofs

Question: after that rule and the work on overload and slow survivors, do three 2-core servers hold 500 intersections through the 46 faults, and if not, how many? Only separate machines have the cost of packets at an MTU of 1,500, and real power losses.

The three loads ran at once on `0bab10cd` with seed 46301, on the first nine Zen 5 VMs that we got. Each had two 8-core load machines, with the batched generator and shared streams, which were a quarter busy. **All three runs are valid.** Nothing was lost, differed or exceeded a budget.
A first attempt never began, because we started the load too late. After a power loss these VMs return at once, so peers get resets rather than silence.

| Intersections | Late or missing | `overload` and `failover` abstains | Median and slowest, ms | Mean steal of the three servers | Idle | Highest lag of the poles at p99 | CPU time per result |
|---|--:|--:|--:|---|--:|--:|--:|
| 300 | 0 of 1.44 million | 75 | 73, 242 | 3, 2, 11% | 56% | 30 ms | 0.44 ms |
| 400 | 300 of 1.92 million | 650 | 70, 278 | 0, 6, 4% | 48% | 15 ms | 0.43 ms |
| 500 | 21,782 of 2.4 million | 123,927 | 93, 575 | 11, 3, 6% | 29% | 27 ms | 0.49 ms |

At 400, all late results came in two faults, in each of which a survivor had a second with 32 or 42% steal. At 500, 30 of the 46 faults made some late, and most of all a slow disk or a delay.

**What stands in the way of 500** is CPU time. The three servers were 71% busy on average, which is 4.3 cores, and two survivors have 4. polefuse took 2.5 of them, the tunnel and other programs 1.3, and steal 0.4.
The load of 300, which held, took 2.6 in all. So 500 needs about 0.3 ms per result, and two fifths fewer packets.

# Where the time goes at 13,500 intersections

## Question

One 32-core machine holds 1,000 intersections beside their load generator, and loopback hides what packets and slow machines
cost. So it cannot say what makes 13,500 intersections late on 144 cores: the CPU time per result, the packets, a few slow
machines, or replicas that wait for each other. The answer decides which speed work comes first.

## Method

`benchmarks/new_york.toml` ran with seed 46001 on 18 shared AMD EPYC VMs of 8 cores, in three zones 10 ms apart, with Debian's
CPython 3.11 and an MTU of 60,000. Thirty more VMs played the poles and subscribers. All traffic crosses a user-space tunnel on
the servers' own cores. `benchmarks/time_table.py` merges the replicas' traces of every sector and frame, and
`benchmarks/machine_counters.py` samples each server's counters once a second.

The job is one frame of the whole site. A machine has finished a phase when all sectors that it proposed have. The tables give the
median over frames of the time by which half, 90% and all of the machines had, beside the percentiles of single sectors.

## The limit

| Latency | ms | How it is counted |
|---|--:|---|
| Radio | 33 | The planned close of an idle site: 20 ms of delay, its jitter, and the upload slots |
| Relay from the standby's zone | 5 | Half a round trip |
| Fusion of 25 intersections | 2 | At the target of 0.08 ms each |
| Commit | 11 | One round trip and one fsync |
| **Typical result** | **51** | |
| **Slowest 1%** | **131** | The radio adds 80 ms for 5% of the time, and a frame must wait for those uploads |

CPU time has a limit of about 0.15 ms per result: 0.07 for a skeleton with real sockets, ciphers and two durable votes
([frame-path-budget.md](frame-path-budget.md)), and 0.08 for fusion, which is a target rather than a proven bound. For 135,000 results
a second that is 20 of the 144 cores. The tunnel's 33 µs per packet add 27 cores at the target of six packets per result.

## Before the speed work, at `01a55688`

Both runs are **invalid**, because the load generator lagged on 3 of 30 and on 1 of 25 load machines. That affects the uploads of
10% and 4% of the sectors. No result was lost, differed or reread differently.

| | No fault, 60 s | Limit | A zone without power for 27 of 80 s |
|---|---|---|---|
| Latency at the subscribers, median and p99 | 77 and 175 ms | 51 and 131 | 73 and 597 ms |
| Late or missing | 1,950 of 8.1 million | 0 | 289,650 of 10.8 million |
| `overload` abstains | 0.19% | 0 | 8.8% |
| CPU time per result | 0.57 ms, or 77 cores | 0.15 ms | 0.51 ms |

The next tables cover the last 30 s of the first run, and 20 s without the zone in the second.

| Phase ends, ms after capture | Sectors: p50 | p99 | Half of the machines | 90% | Last | Without a zone: p50 | p99 | Half | 90% | Last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Uploads collected | 49 | 130 | 122 | 135 | 147 | 38 | 226 | 123 | 237 | 491 |
| Fused and proposed | 55 | 139 | 129 | 145 | 157 | 44 | 228 | 130 | 238 | 493 |
| Committed | 71 | 157 | 146 | 165 | 179 | 61 | 468 | 166 | 533 | 765 |
| Published | 71 | 158 | 146 | 166 | 180 | 61 | 473 | 166 | 534 | 767 |

A machine proposes 30 sectors, so one of them is usually in a radio spike. The long tail is 14 ms without a fault, and 233 ms without a zone.

| Mean ms of a sector's frame | Fastest 90% | Slowest 1% | Without a zone: fastest 90% | Slowest 1% |
|---|--:|--:|--:|--:|
| Planned wait for the radio | 38 | 86 | 35 | 43 |
| Further wait for uploads, the relay or the worker | 11 | 50 | 3 | 233 |
| Fusion | 6 | 10 | 6 | 3 |
| Commit, and at most this much of it on disks | 16, 7 | 25, 15 | 16, 9 | 345, 101 |
| Publication | 0.4 | 0.6 | 0.5 | 3 |
| During all that, the author's worker was runnable without a core | 13 | 46 | 16 | 381 |

| Share of the servers' cores | Computing | System calls | Tunnel and other programs | Steal | Disk wait | Idle | Busiest core of a server |
|---|--:|--:|--:|--:|--:|--:|--:|
| No fault | 47% | 6% | 17% | 2% | 1% | 28% | 76 to 92% |
| Without a zone | 51% | 8% | 18% | 6% | 1% | 19% | 82 to 99% |
| No poles at all, two servers | 35 to 39% | 6 to 7% | 17 to 18% | | | | |

**Why the last were last.**

- Without a fault, two thirds of the slowest 1% were in a radio spike, and most others waited over 30 ms for a core. No machine stood
  out: each had 2 to 11% of them. Downtown sectors shed 1.2% of their results while the servers were 28% idle.
- Without a zone, **99% of the late frames belonged to sectors whose remaining pair included one server with 56% steal.** It had handed
  over all but two primaries, and was still saturated by being the standby, voter and publisher of 89 sectors. Those sectors shed 87%.
  The others had 86 late frames of 126,731, and shed 4.6%.
- Primaries oscillate. The logs had about 50 `primary_changed` lines a second under load, and 380 without any pole.

**What follows.** The machines are busy, at 3.8 times the limit, so each needs less to do. Three quarters of that cost remain without
any upload, which points to the work per frame and replica rather than per token. The tail needs a voter that costs little, so that a
slow survivor can still vote, and placement by measured load.

## After shards

Question: shards, role balancing, cheaper fusion and the new shedding were each measured on at most three nodes. Do they hold a zone
loss at full size, on machines of unequal speed, and what is the largest item now?

Four runs of 60 s used `fe245adc` and seed 46002, in this order, on one new set of VMs. **These VMs were much noisier than the first,** and their steal
changed from run to run, so neither the two sets nor the shard sizes can be compared on lateness. All four runs are **invalid**. No result was lost, differed or reread
differently, and no budget was exceeded. Shares of the cores cover the last 30 s of the first run, and 20 s without the zone in the others.

| Sectors per shard, fault | 3, none | 3, zone | 1, zone | 2, zone |
|---|--:|--:|--:|--:|
| Steal: mean, and the two worst servers | 18%; 62, 60 | 19%; 60, 54 | 12%; 45, 20 | 14%; 58, 35 |
| Load machines that lagged, of 30 | 6 | 6 | 10 | 13 |
| Late or missing, of 8.1 million | 157,846 | 749,264 | 216,900 | 840,700 |
| `overload` abstains | 2.4% | 11.4% | 13.2% | 6.6% |
| Latency at the subscribers, median and p99, ms | 124, 287 | 129, 1,039 | 100, 385 | 113, 1,686 |
| CPU time per result, ms | 0.40 | 0.38 | 0.50 | 0.44 |
| Computing, system calls, tunnel, disk wait, idle, % | 32, 5, 15, 1, 33 | 40, 7, 15, 2, 22 | 54, 8, 16, 1, 12 | 45, 7, 15, 1, 22 |
| Half, 90% and all machines had collected, ms | 110, 125, 139 | 124, 161, 194 | 126, 158, 181 | 121, 198, 525 |
| The same for proposed | 128, 152, 177 | 146, 196, 230 | 136, 173, 198 | 134, 217, 530 |
| The same for published, 1 ms after the commit | 163, 221, 271 | 234, 484, 738 | 190, 239, 272 | 178, 570, 931 |
| Fastest 90%: planned wait, further wait, fusion, commit, ms | 57, 17, 15, 18 | 53, 12, 18, 32 | 42, 13, 7, 28 | 51, 7, 11, 24 |
| Slowest 1%: the same | 66, 49, 31, 135 | 66, 135, 12, 773 | 48, 57, 9, 356 | 58, 313, 5, 495 |

**Why the last were last.**

- **Slow machines.** Without a fault, shards with no, one and two of the four worst servers had 0.1%, 0.6% and 5.8% of their frames late. Role balancing worked:
  those servers kept 0 to 1.2 primaries each, and the fastest had 27. It cannot help a shard whose quorum needs a slow server.
- **A slow survivor never becomes a mere voter.** In the last run, the server with 58% steal had one primary, yet its workers used 46% of its cores, and it was never idle.
  It still receives and relays uploads, decodes and publishes results, and writes history. The lateness of the three zone losses follows the worst server's steal.
- **A shard waits for its slowest radio.** Shards of three with only healthy members closed after a median of 65 ms, against 49 for single sectors in the first set. That
  uses up time which slow votes need. Lagging load machines contribute an unknown part of it.

We first blamed the shard size for the second column, and the last column refuted that. The default of two sectors comes from [a quiet machine](shards.md) instead.

**What stands in the way.** CPU time is 2.5 to 3 times the limit, and a fifth of the cores are idle while 7 to 11% are shed. So the tail now matters more than the mean:

1. A saturated replica must drop everything but its votes.
2. Replicas, not only roles, must move off a server that stays slow, before a zone fails.
3. The latest close must leave time for the measured commit.
4. The load generator must stay valid on VMs with steal, which needs fewer sectors per machine or a cheaper generator.

## After the changes for slow survivors

Question: do a replica that only votes while it is saturated, and the revised shedding, keep 13,500 intersections on time through a zone loss? One machine holds 1,900,
and cannot produce the bursts of steal that made the earlier runs late. The archive and a budget change have never run at this size either.

The first run used `e7ef0104` and seed 42401 for 130 s, with a zone off for 30 s. We took 18 of 21 server VMs and 40 of 47 load VMs, by their steal while compiling. That choice did not work:
two servers that showed 5% and 0% then had 47% and 63% under load. The run is **invalid**, since 11 load machines lagged. Of 17.55 million outcomes, 331,719 were late or missing and 2.5% abstained
for overload or failover. No result was lost or differed in 53 million rereads. The archive followed with a lag of 39 to 67 s, but its check timed out. An attempt before this one never started,
because we had renamed the hosts after issuing their certificates.

This table has only the sectors of the 29 valid load machines. Each cell gives the share of late frames, and of shed results.

| Slow servers among the shard's three | No fault | First 3 s of the loss | Rest of the loss | After the return |
|---|--:|--:|--:|--:|
| 0 | 0.17%, 0.36% | 2.1%, 1.4% | 0.20%, 1.0% | 0.10%, 0.32% |
| 1 | 0.69%, 0.50% | 41%, 34% | 11%, 13% | 1.6%, 1.2% |
| 2 | 7.3%, 3.1% | 56%, 78% | 24%, 70% | 7.1%, 11% |

The slow servers kept 2 to 4 primaries of their 45 shards, and still spent 30 to 38% of their cores in polefuse and 12% in the tunnel, with 7 to 8% idle. In the slowest 1% of the frames without the zone,
the commit took 480 ms, and the author waited 329 ms for a core. The late frames of healthy shards also waited for a core, mostly for 70 to 340 ms, in bursts on one server at a time.

## The release, for five minutes

This run used `595a961e`, which has the source of 0.4.0, and seed 42402. A budget changed at 40 s, a zone lost power from 100 to 160 s, one of its servers returned empty, and six archivers followed.
We took 18 of 24 server VMs and 40 of 51 load VMs, by their steal while compiling and in 20 s of busy loops. One chosen server still had about 50% steal, **but it was in the zone that failed,** so this run
does not test a very slow survivor. The worst survivors had 13 to 17%. Mean steal was 7%, against 13% in the run before, so the two runs do not measure the code's gain.

The run is **invalid**: 7 of 40 load machines lagged. The poles' lag at p99 was 11 ms on the median machine, and 81 ms on the worst.

| | Measured | Target |
|---|--:|--:|
| Late or missing, of 40.5 million | 5,525, or 0.014% | 0 |
| The same on the valid load machines, of 33.4 million | 3,050 | 0 |
| Late before, during and after the loss | 0.020, 0.018 and 0.006% | |
| `overload` and `failover` abstains | 5,010, or 0.012% | Under 0.1% |
| Lost or different, in 122 million rereads | 0 | 0 |
| Frames that the archive lacks or repeats | 0 | 0 |
| Latency at the subscribers: median, p99 and slowest | 80, 164 and 585 ms | 51 and 131 at the limit |
| CPU time per result | 0.39 ms | 0.15 at the limit |

| Phase ends, ms after capture | After the return: p50 | p99 | Half of the machines | 90% | Last | Without the zone: p50 | p99 | Half | 90% | Last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Uploads collected | 52 | 122 | 98 | 123 | 131 | 42 | 121 | 107 | 120 | 125 |
| Fused and proposed | 60 | 131 | 107 | 133 | 142 | 52 | 130 | 117 | 129 | 135 |
| Published, under 1 ms after the commit | 77 | 156 | 131 | 156 | 165 | 72 | 156 | 139 | 155 | 166 |

| Mean ms of a shard's frame | After the return: fastest 90% | Slowest 1% | Without the zone: fastest 90% | Slowest 1% |
|---|--:|--:|--:|--:|
| Planned wait for the radio | 41 | 69 | 40 | 62 |
| Further wait for uploads, the relay or the worker | 10 | 50 | 3 | 60 |
| Fusion | 8 | 12 | 9 | 13 |
| Commit, and at most this much of it on disks | 17, 5 | 37, 18 | 19, 7 | 38, 17 |
| During all that, the author's worker was runnable without a core | 9 | 35 | 15 | 47 |

| Share of the servers' cores | Computing | System calls | Tunnel and other programs | Steal | Disk wait | Idle |
|---|--:|--:|--:|--:|--:|--:|
| After the return | 31% | 5% | 17% | 4% | 1% | 44% |
| Without the zone | 41% | 6% | 18% | 4% | 1% | 32% |

The zone loss no longer stands out: the slowest 1% are radio spikes, and the late frames come in bursts with or without a fault. We did not trace those bursts in this run. In the run
before, such frames had waited for a core. We did not try 96 cores, since 144 did not hold.

Bulk rereads from the server with 50% steal had not ended after six minutes, when all others had. We stopped that server, and the ten waiting load machines finished within 40 s. So part of its
history was not compared, and a saturated server is a poor source of history.

**What stands in the way.**

1. A frame in a radio spike closes at about 125 ms, and leaves 125 ms for everything else. A virtual machine that stalls for that long makes it late, and shared ones do.
2. A standby that owns nothing still needs about 2 cores for 45 shards, and the tunnel 1. A server with 60% steal has no more, so its votes are late whatever their priority. Replicas do not move off such a server by themselves.
3. CPU time is 2.6 times the limit, with a flat profile ([frame-path-budget.md](frame-path-budget.md)).
4. A valid run needs 40 load machines without a stall of 250 ms in five minutes, which shared VMs did not give us in eight runs.

## With the rule of two proofs

Question: a replica now publishes only once it has two durable proofs of a decision. What does that cost at 13,500 intersections when a zone is lost, and what is the largest item now?
One machine holds a seventh of that load, and has neither the tunnel's cost per packet nor servers of unequal speed. Eight earlier runs were invalid, so we also ask why load machines lag:
`machine_counters.py` now lists the periods in which the host did not run a core.

We used `3e5e9179`, took the first 18 server VMs as they came, and played a rehearsal of 45 s on 40 load VMs. Half of those ran idle-priority busy loops, which we hoped would keep their cores from halting.
That was wrong: the median lag at p99 rose from 8 to 13 ms. The 30 load VMs with the least lag then played seed 46101 for 300 s, with a zone cut off and without power from 104 to 164 s. One of its servers returned empty.
The VMs were a mix of Zen 3 and Zen 4, and AVX-512 was masked on all, so CPU times cannot be compared with the earlier sets.

**Both runs are invalid.** In the rehearsal, 3 of 40 load machines lagged. In the main run, 5 of 30 did, and one never started, because the rehearsal had changed a budget in its site file. So 3% of the sectors had no poles.

| | Rehearsal, no fault, 34 reports fetched | Main run | Its 24 valid load machines | Limit or target |
|---|--:|--:|--:|--:|
| Late or missing | 0.054% | 38,925 of 39.15 million, or 0.10% | 0.085% | 0 |
| `overload` and `failover` abstains | 0.41% | 0.42% | 0.44% | Under 0.1% |
| Lost or different, of all rereads | 0 | 0 of 118 million | | 0 |
| Latency at the subscribers: median, p99 and slowest, ms | 93, 195, 317 | 94, 196, 603 | 93, 196, 603 | 51, 131 |
| CPU time per result, ms | 0.48 | 0.49 | | 0.15 |
| Steal of the servers: mean and worst | 3%, 12% | 3%, 17% | | |
| Lag of the poles at p99 on the median and the worst machine, ms | 11, 83 | 10, 158 | 10, 25 | 50 |

| Phase ends, ms after capture | After the return: p50 | p99 | Half of the machines | 90% | Last | Without the zone: p50 | p99 | Half | 90% | Last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Uploads collected | 56 | 136 | 120 | 136 | 146 | 45 | 125 | 115 | 125 | 136 |
| Fused and proposed | 69 | 152 | 133 | 152 | 169 | 59 | 144 | 128 | 145 | 159 |
| Published, under 1 ms after the commit | 93 | 187 | 158 | 186 | 208 | 90 | 193 | 162 | 192 | 214 |

| Mean ms of a shard's frame | After the return: fastest 90% | Slowest 1% | Without the zone: fastest 90% | Slowest 1% |
|---|--:|--:|--:|--:|
| Planned wait for the radio | 45 | 59 | 43 | 57 |
| Further wait for uploads, the relay or the worker | 13 | 75 | 5 | 66 |
| Fusion | 13 | 24 | 13 | 25 |
| Commit, and at most this much of it on disks | 22, 7 | 49, 24 | 28, 10 | 65, 26 |
| During all that, the author's worker was runnable without a core | 13 | 75 | 19 | 100 |

| Share of the servers' cores | Computing | System calls | Tunnel and other programs | Steal | Disk wait | Idle |
|---|--:|--:|--:|--:|--:|--:|
| After the return | 39% | 6% | 18% | 4% | 1% | 34% |
| Without the zone | 50% | 7% | 18% | 3% | 1% | 23% |

**Why the last were last.** These figures cover the 180 shards whose load machines had no steal. They had 392 late frames.

- **They ran on the core that handles the network.** Every VM receives on core 6 and sends on core 7, which took 19 and 11 points more system time than the others. Placement gives 90% of the shards the same worker index on
  all three servers, to save connections, and each worker was pinned to the core of its index. So all replicas of those shards were slow, and role balancing had nowhere to go. Earlier tables averaged over a server's cores, and hid this.

  | Author, after the first 108 s | Frames | Late | Shed results | Mean wait for a core | Median fusion |
  |---|--:|--:|--:|--:|--:|
  | Workers 0 to 5 | 265,572 | 94 | 4,061 | 13 ms | 12 ms |
  | Worker 6 | 37,165 | 160 | 87,593 | 53 ms | 20 ms |
  | Worker 7 | 42,683 | 37 | 6,388 | 29 ms | 16 ms |

- **A replica had over 20% steal** in 31% of the late frames, against 9% of all. A stall of a VM for over 40 ms explains only 1%, so the last section's first obstacle was a wrong guess.
- **A late close leaves no reserve.** Of the frames that closed after 120 ms, 1.6% were late and 6.5% were shed. Of those that closed before 60 ms, under 0.01% were either.
- The zone's return made more frames late than its loss: 69 against 47, in 10 s each.

**Why load machines lag.** Four had 8 to 45% steal for minutes, after 0 to 4% in the rehearsal, so a choice of machines cannot prevent it. The fifth, and one of the rehearsal, never lagged:
the generator [counted time after the end of the run as lag](bug-record-writing-counted-as-lag.md).

### Which core a worker gets

Question: in that run, the worker on the core that handles the network shed most. Loopback has no such core, so only separate machines can say whether other cores per server, or no pinning, remove that.
Two groups of three servers with a sixth of the site each have the same load per core.

Question: those small sites had less work on the network's cores, and too much steal to tell. Does another core per zone help at full size? And what do the archive, a city's map, the adapters
and site changes take there, and cost the frames? Each depends on all 270 shards and 18 servers being under load.

[The cores](network-core.md) and [the operations](limits-at-full-size.md) have their own entries. That set of Zen 4 VMs had the most steal that we have seen. Both of its runs lasted 55 s with a zone paused for 30 s, on `89566562`, and both are **invalid**.

| Cores | Steal of the 12 survivors during the pause: mean, worst three | Late or missing, of 7.4 million | `overload` and `failover` abstains | Load machines that lagged, of 30 | Highest lag at p99 |
|---|---|--:|--:|--:|--:|
| Equal | 24%; 63, 57, 51 | 21% | 16% | 6 | 118 ms |
| Another per zone | 10%; 61, 24, 11 | 8.9% | 5.3% | 5 | 494 ms |

## After the work on overload, survivors and CPU time

Question: the same as in the last section, for `eaf6966d`, which also has three sectors per shard.

We took the first 18 server VMs as they came. All were Zen 3, without AVX-512. Two runs of 300 s used seeds 46102 and 46103, with the same zone off for 60 s from 108 and 102 s, and one server returning empty.
Each used 40 of 45 load VMs: first those with the least steal while compiling, and then those that had lagged least. **Both runs are invalid.**

| | First run | Second run | Limit or target |
|---|--:|--:|--:|
| Steal of the servers: mean and worst | 6%, 23% | 6%, 42% | |
| Load machines that lagged, of 40 | 2 | 7 | 0 |
| Lag of the poles at p99 on the median and the worst machine, ms | 12, 91 | 15, 127 | 50 |
| Late or missing, of 40.5 million | 67,025, or 0.17% | 452,175, or 1.1% | 0 |
| The same on the valid load machines | 0.16% | 1.1% | |
| Late before the loss, during it, in the next 35 to 40 s, and later | 7,675; 19,050; 34,275; 6,025 | 5,775; 411,675; 31,050; 3,675 | |
| Never streamed | 0 | 10,975 | 0 |
| `overload` and `failover` abstains | 0.27% | 0.84% | Under 0.1% |
| Lost or different, in 122 million rereads | 0 | 0 | 0 |
| Latency at the subscribers: median, p99 and slowest, ms | 97, 190, 560 | 101, 249, 2,592 | 51, 131 |
| CPU time per result, ms | 0.40 | 0.41 | 0.15 |

The next tables are of the first run. Without the zone, the second differs in its tail: half, 90% and all machines had published after 172, 244 and 277 ms, and the slowest 1% spent 531 ms in their commit.

| Phase ends, ms after capture | After the return: p50 | p99 | Half of the machines | 90% | Last | Without the zone: p50 | p99 | Half | 90% | Last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Uploads collected | 54 | 120 | 103 | 117 | 126 | 43 | 122 | 104 | 121 | 130 |
| Fused and proposed | 72 | 140 | 120 | 137 | 149 | 63 | 146 | 123 | 144 | 156 |
| Published, under 1 ms after the commit | 93 | 173 | 142 | 164 | 185 | 91 | 190 | 154 | 183 | 197 |

| Mean ms of a shard's frame | After the return: fastest 90% | Slowest 1% | Without the zone: fastest 90% | Slowest 1% |
|---|--:|--:|--:|--:|
| Planned wait for the radio | 43 | 58 | 41 | 56 |
| Further wait for uploads, the relay or the worker | 12 | 57 | 4 | 53 |
| Fusion of 75 intersections | 18 | 30 | 19 | 34 |
| Commit, and at most this much of it on disks | 21, 6 | 49, 24 | 26, 8 | 70, 24 |
| During all that, the author's worker was runnable without a core | 10 | 55 | 18 | 88 |

| Share of the servers' cores | Computing | System calls | Tunnel and other programs | Steal | Disk wait | Idle |
|---|--:|--:|--:|--:|--:|--:|
| After the return | 35% | 5% | 18% | 5% | 1% | 38% |
| Without the zone | 44% | 6% | 18% | 5% | 1% | 28% |

**Why the last were last: a slow machine.** In 90% and 98% of the late frames, one of the shard's servers had over 20% steal in that second, or a stall. That was so for 25% of all frames. In the first run, 40% of the late frames came in three seconds
just after the zone's return, when a survivor had 41 to 49% steal. In the second, one survivor had about 60% and no idle time in the worst seconds of the loss, and was a replica of nearly every frame that was late then.

The CPU time per result fell from 0.49 to 0.40 ms since `3e5e9179`, on VMs that are no faster. The VMs and their steal differ, so these runs show neither a gain nor a loss in late results. Release 0.4.0's 0.014% came with no survivor above 17% steal.

**What stands in the way.**

1. **Without a zone, each shard needs both of its survivors on time.** With two thirds of its CPU time gone, a server has too little even for its votes: the voter waited 710 ms for a core in the second run's slowest 1%. No role can be moved away from it,
   since the only remedy is another replica, and replicas do not move by themselves. With the zone up, the last 70 s of that run had 7 late frames of 126,000.
2. **The servers are 72% busy without the zone,** so steal of 30% saturates one. Their own work is 2.7 times the limit. Fusion is the largest part, at 0.24 ms of elapsed time per result, and the tunnel adds a third.
3. **The network's core** fuses 5% of the frames, and still has 43 to 50% of the shed results.
4. **A typical frame takes 93 ms against a limit of 51:** 10 more for the radio, 7 for the relay, 16 for fusing three sectors, and 10 for the commit.
5. **No full-size run has been valid.** In these two, 1 and 5 load machines had 13 to 31% steal. Three others reported lag only because [the generator slept past the end of the run](bug-record-writing-counted-as-lag.md).
   A machine's steal in one run did not predict the next, so choosing machines does not help. At these rates, about one run in twenty would be valid. All three runs with two load machines were, and three of nine with five.

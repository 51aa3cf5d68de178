# Where a large site breaks

**Problem.** Earlier notes said that `rebalance` takes 80 s at 13,500 intersections, and the archiver 50 s and 1.6 GB to start. A city's map, the adapters and site changes had never run against such a site under load, nor had a long history copy at peak.

## Placement

It is no longer quadratic, since [it evaluates workers as arrays](load-balancing.md#what-else-grew-with-the-site). These are seconds of CPU time, with random load factors from 0.6 to 2. We changed nothing.

| Shards, servers of 8 workers | Placing | `rebalance` | With one near pair of zones: placing | `rebalance` |
|---|--:|--:|--:|--:|
| 270, 18 | 0.6 | 1.9 | 1.4 | 8.5 |
| 540, 69 | 2.1 | 3.3 | 4.3 | 12 |
| 2,200, 150, which is the largest configuration | 5.7 | 17 | 23 | 80 |

## Operations at 13,500 intersections

They ran during 220 s of `benchmarks/new_york.toml` on 18 VMs, shortly after `89566562`'s change of cores. The servers had 13% steal on average and 63% at worst. We stopped the final reread, so the run has no report, and its load generator's lag is unknown.
By the traces, 0.5% of the frames were late and 1.3% shed. Steal hides what each operation contributed to that.

| Operation | Measured |
|---|---|
| Six archivers on one VM | The first shard resumed 2 s after its archive was opened, and all 270 within 20 s. They caught up on 7 minutes in 110 s, at peak, and then lagged by 39 to 89 s with 9 GB. |
| One archiver, with an empty kernel cache | It was still compiling after 30 s, at 340 MB. With a cache and 270 scripted shards, it resumes all in 2.6 s and 240 MB. |
| `status` | 1.9 s |
| `site set-budget` | The nodes had it after 15 s, and the command ended after 38 s. |
| `map set` of 123 MB | 115 s, of which 78 were 270 uploads in turn. With eight at a time, it took 37 s, and the uploads 16. That was on other VMs, during a final reread, so it is not the gain alone. |
| `map get` | 21 s |
| `site rebalance --measure-s 5` | The nodes had it after 22 s, as the load ended. Of 147 awaited replicas, 37 still copied history 95 s later, when we stopped. |
| Five of 170 `ntcip --shard` processes, reading 13,500 files | Each of their 393 mock controllers was written within 7.4 s. A process took 0.6 to 0.7 cores and 160 MB once the map had arrived, so a city needs about 110 cores, without standbys. |

The MQTT bridge was not run. **What stands in the way of a fast site change** is that each sends the whole configuration of 7 MB to all 18 servers, twice, and then compares 54,000 pole files, which takes 3 s on an idle core.

## Hard traffic on three 8-core servers

These used `3e5e9179` and 2,250 intersections, which is the load per core of the full size. Each row is one run.

| Case | Late | Shed | Worst steal | Highest lag at p99 |
|---|--:|--:|--:|--:|
| One sector with 90 objects per intersection, the scenario's maximum, among sectors with 10 | 0 of 1.46 million | 0 | 51% | 60 ms: invalid |
| Four times the traffic everywhere | 2.3% | 28% | 43% | 60 ms: invalid |
| An empty server returns after 40 s, and copies 35 minutes of history | 1,375 of 4.5 million | 0.12% | 7% | 45 ms |

The busy sector is harmless, even beside a server at half speed. In the overload, the fastest server stayed 20 to 31% idle, and [reads were slow](bug-history-read-from-saturated-replica.md).

The copy ran at 200 MB/s for its first 15 GB, and at 20 to 75 MB/s for the last 5. We take that tail to be the partial segments, which go through the workers, but did not confirm it. These servers write 9 MB/s, so an hour of history takes under 3 minutes.
The disks of 32 GB did not allow more history. The traces had one late frame in the 33 s before the return, 8 in the 17 s after it, and 15 in the next 145 s.

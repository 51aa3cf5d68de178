# Figures of release 0.1.0

The frame path has changed since these were measured. The reread and memory benchmarks and the run of
5,000 intersections have not been repeated, so these are the figures to compare with.

## Rereads and subscribers

`python benchmarks/rereads.py DIRECTORY`, with ten million stored results evicted from the page cache,
under full live load for 15 s. Servers, simulator and readers shared 10 cores of a busy VM. The nodes
were ready in 3.3 to 3.7 s, as with an empty disk.

| Extra load | Results read per second | Reread p50, p99 | Live latency p99, max | Late | Accuracy |
|---|---|---|---|---|---|
| 50 readers of random results, best of eight runs | 476 | 3.8, 18.5 ms | 132, 142 ms | 0 | 98.6 |
| The same, worst run | 462 | 5.3, 27.7 ms | 138, 151 ms | 0 | 98.4 |
| 256 readers without a pause | 2,074 | 24, 836 ms | 143, 151 ms | 0 | 97.5 |
| 12 sector history downloads | 113,603 | | 134, 146 ms | 0 | 97.6 |
| Ten times the subscribers, the added ones as JSON | 54,793 | | 149, 170 ms | 0 | 98.6 |

The target for rereads, 20 ms at p99, is missed: two of the eight runs meet it, and the median of all is
22 ms. None had a late result. A reread waits for frame work at each pass through the event loop;
`/healthz`, which does no work, had a p99 of 11 to 16 ms in the same runs. The two heaviest read loads
cost a point of accuracy, because busy workers select economy plans.

## Memory

`python benchmarks/soak.py 60 --set site.intersections=N --set cluster.workers_per_node=W` runs for an
hour with reconnecting subscribers and about 2,000 rereads a minute, and pauses one or two nodes every
15 s. The table gives resident memory per worker in MiB, measured with release 0.1.0.

| Intersections, workers per node | Machine | Minute 1 | 10 | 30 | 60 |
|---|---|---|---|---|---|
| 25, 1 | The 32-core VM | 159-164 | 164-165 | 165-166 | 164-167 |
| 200, 2 | An 8-core VM | 191-196 | 199-200 | 200-202 | 201-202 |

Memory levels off: workers grew by 0.01 MiB a minute in the second half hour, and the larger site's
mean was 201.1 MiB in each of the last two ten-minute periods. The numbers of descriptors and threads did
not grow. No run was longer than an hour.

These subscribers use plain HTTP. Over HTTPS, each connection has up to 0.6 MiB of buffers, which become
resident gradually. Memory is not shown to level off then.

## Separate machines

These runs use `polefuse simulate` on shared AMD EPYC VMs with Debian's
Python 3.11. Traffic crosses a user-space tunnel that uses the servers' cores, and the VMs differ in
speed by up to 2 times. No run had a conflict, an overrun, a lost result or a differing reread.

### Three 2-core servers

MTU 1,500, 15% loss, herds in two sectors, 45 s, with the audit's recorder as one more subscriber per
sector. One server loses power after about 16 s and stays down. CPU is the non-idle share of a whole
survivor over the last 27 s, as median and range. It includes 7 to 13 points for the tunnel, and steal
time. Abstains exclude `no_evidence`.

| Intersections | Runs with a late result | Late | Abstains | Slowest | A survivor's CPU |
|---|---|---|---|---|---|
| 200 | 0 of 1 | 0 of 90,000 | 0 | 173 ms | 44% (38-51) |
| 200, `sse` | 0 of 1 | 0 of 90,000 | 0 | 174 ms | 44% (41-46) |
| 200, `dense` | 0 of 2 | 0 of 180,000 | 0 | 209 ms | 53% (42-68) |
| 225 | 0 of 2 | 0 of 202,500 | 0 | 221 ms | 52% (40-71) |
| 250 | 1 of 2 | 3,671 of 225,000 | 2,790 | 587 ms | 53% (51-89) |
| 300 | 0 of 2 | 0 of 270,000 | 0 | 248 ms | 52% (35-73) |

Steal time was 45 points in the run that failed, 24 in the values 68 and 71, and otherwise at most 8.
Busy survivors use economy plans, so the other runs scored 96.7 to 98.3.
These short runs overstate the margin. In longer runs with nine faults, `dense`
had late results at 200 intersections, and more at 225.

### 8-core servers

MTU 60,000, with a herd in every eighth sector for the middle third of the run. In the 300 s runs, one
server loses power during the herds and restarts 20 s later (`dense`: 70 s). Each row is one run. CPU is
the range of the servers' means, with the tunnel and without steal time, which was up to 7%.

| Intersections | Servers × workers | Duration | Accuracy | Late | Abstains | Slowest | ms per result | CPU |
|---|---|---|---|---|---|---|---|---|
| 200 | 3 × 2 | 60 s | 98.1 | 0 | 0 | 143 ms | 0.64 | 8-11% |
| 1,000 | 3 × 7 | 60 s | 98.5 | 0 | 0 | 226 ms | 0.68 | 42-46% |
| 5,000 | 12 × 7 | 300 s | 98.2 | 0 of 15 million | 105 | 204 ms | 0.57 | 40-53% |
| 5,000, `dense` | 12 × 7 | 300 s | 97.6 | 0 of 15 million | 846 | 223 ms | 0.62 | 45-57% |

Every abstain was `no_evidence`. At 5,000 intersections a server peaked at 2.0 GiB of memory (`dense`:
2.2), and the load machines used 0.45 cores per sector (`dense`: 0.49). `dense` scores half a point less
there than on idle servers, probably because the busier workers select economy plans.

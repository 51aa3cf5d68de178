# The work outside fusion that grows with results

## Problem

[Shards](shards.md) divide the interpreted cost of a frame, and fusion's kernels were being halved. What remained grows with
datagrams, bytes, streams and workers: about 0.24 ms per result, against a goal of 0.10. Packets (about 11 per result, goal 6) and
a node's memory (1,157 MiB at 200 intersections, goal 700) had the same causes. **All three goals were missed.**
[Performance](../docs/measurements/performance.md) has the final figures.

## Method

The host was a 32-core Xeon VM with a load average of 10 to 130, on which one version took 0.55 to 1.2 ms per result within an hour.
`benchmarks/server_cpu.py` then scattered by 5 to 15% per round, and resolved none of the changes below. We used instead:

- **Cold calls.** A function ran on recorded arguments after a sleep of 4 ms and a sweep of 3 MB, alternating with its old version.
- **Pairs on one core.** Two processes played the same virtual run at once on each of six cores, and timed the replicas' steps in thread CPU time.
- **Wake-ups by kind.** Timers around the event loop's callbacks, labelled with the messages that they handled.

`cProfile` adds about 3 µs to each cold call, which doubled the apparent cost of the Python glue. `py-spy` charged a third of its samples to an idle loop.

## Where the time goes

`benchmarks/server_stages.py`, one run of one shard of 75 intersections, with TLS and shared streams, over three replicas.
The floor is our count of what the stage cannot avoid on this VM, from the warm or cold calls above and from `perf`.

| Stage | ms per 25 results | Floor | Basis of the floor |
|---|--:|--:|---|
| Fuse and calibrate | 3.0 | | [Fusion](fusion-cpu.md) |
| Receive and authenticate 90 uploads; hellos, relay | 0.75 | 0.3 | 2 µs of `recvmmsg` and 1.4 µs of ciphers each |
| Parse and decode 2,100 tokens | 0.45 | 0.2 | 70 ns per token with contiguous stores, and the index codes |
| Evidence, coverage, packing | 0.7 | 0.25 | The warm times of their kernels |
| Plan, propose, register, apply the decision | 1.0 | | Interpreted |
| Seal and send 26 grants | 0.35 | 0.15 | 1.1 µs of cipher and 5 µs of `sendmmsg` each |
| Send to and receive from peers | 0.8 | 0.3 | 0.1 ms per block, mostly waking the peer's virtual core |
| Decode the outcome twice, and write two streams | 0.4 | 0.25 | Two warm decodings, and two TLS writes of 31 kB |
| Dispatch, scheduler, trace, votes, checks | 1.25 | | Interpreted |
| Event loop, and 0.5 rereads over HTTP | 1.05 | | A reread takes over 1 ms in aiohttp |
| Disk threads | 0.7 | | |
| Total | 10.35 | | |

The stages with a floor take 3.45 ms against 1.45, so they are at 2.4 times their limit. No function outside fusion has over 3%.

## What was kept

| Change | Its own gain |
|---|---|
| Simulated subscribers share streams, as the client does | None for users. The benchmarks give every version the same setting. |
| Huge pages for the replicas' state, and a trim every five minutes instead of every 10 s | Pairs: 0.88, 0.92, 0.93, 0.97, 0.96, 0.96. Only a third of a worker's memory had still been in huge pages. It adds about 10 MiB. |
| One OpenSSL context per operation, with the key set per datagram; counter mode for the upload mask | Cold, per 100 uploads: 306 to 143 µs. Per 100 grants: 170 to 110 µs. |
| Prefetch the senders' keys and addresses | Cold, per batch of 45 uploads: 179 to 148 µs |
| A hello checks its boot's version once | 2 HMACs fewer per 25 results; 3 µs per result in a profile |
| A shared stream's frame is a slice of the rendered buffer | Two copies and 25 slices fewer per write; not timed alone |
| Whole-field loads and grouped writes in the column encoder | About 14% of packing, with equal bytes |
| Coverage compares token IDs in vectors instead of hashing them | Warm: 147 to 105 µs per 25 intersections. Cold: 271 to 255. |
| Boot tables are merged once, evidence ages are a kernel, stored histories are read on request, status skips a checksum | 125 calls, 280 loop iterations and a polling thread fewer per frame of 100; not timed alone |
| No early probe after heartbeats alone | Empty blocks had been 0.4 wake-ups per frame, about 1%; not timed alone |
| A busy survivor probes after 32 ms instead of 4, until it sees a loss | Probes and replies had been 5 of 15 wake-ups and 6% of the CPU time with a node down; not timed alone |
| Peer packets as large as the path's TCP segments | Together with shards of three: 3.4 to 2.5 packets per result between servers, and 10.5 to 9.5 in all, at an MTU of 1,500 |
| Kernels load without Numba's implementation modules and SciPy, and keep their bitcode compressed | 146 to 114 MiB of private memory before the fork, in each of five processes |
| API requests are read into one buffer | Removes the first cause in [worker-memory.md](worker-memory.md), which the frequent trim had covered. In a soak without TLS, three workers had 205.4, 200.4, 199.9 MiB at minute 2, and 215.2, 214.3, 211.6 at minute 9. It was still growing, and we do not know whether that ends. |

The later probe has a price: on a busy worker with a node down, the first loss of a whole block in a minute is repaired 28 ms later.

## What failed

| Idea | Result |
|---|---|
| Huge pages for the machine code of Python, NumPy, OpenSSL and the kernels | No gain in cold calls. They miss caches and branch predictors, not the instruction TLB. |
| A fixed mmap threshold of 32 MiB, so that all arrays lie in the heap | Pairs: 1.03, 0.97, 1.03, 1.01, 1.01, 1.01 |
| Pinning the same node of both versions to one core in `server_cpu.py` | Their frames collide, the median latency rose by up to 30 ms, and the ratios scattered as before |
| CPython 3.14 with profile-guided optimization, which had gained 10% before shards | Real runs: 0.96, 0.97, 0.96, for 120 MiB more. Pairs: 0.98 to 1.05. The runbook keeps the distribution's Python. |
| The standby relays uploads without opening them | Not built. Each upload is opened once already, and the standby needs its own for a takeover. |
| A history process that starts as a new, small interpreter | Not built. It would lower the sum of resident sizes by 150 MiB, and raise the real use, since the forked one owns only 8 MiB. |

## Wrong guesses

- **The kernels outside fusion are slow.** Warm, decoding, parsing, packing and splitting take 0.03 ms per result together. The first call of each
  costs another 120 to 170 µs, whatever its size, so larger shards help more than faster loops.
- **Ciphers cost cycles.** They cost cache misses: a context per pole is a kilobyte that nothing else touches.

## What stands in the way

- **CPU time.** Half of what is left outside fusion is interpreted code that runs once per wake-up. A shard's frame has 14 wake-ups, of which 8 are needed:
  the others are further batches during a radio spike, heartbeats and calibration's steps.
- **Packets.** Uploads (3.7), grants (1.05) and two binary streams with their acknowledgements (2.3) exceed 6 before any packet between servers.
  Half of the uploads [costs accuracy](less-work-per-result.md). Packed streams of whole shards would save about 1.4, but need Numba in every client.
- **Memory.** The report adds the resident sizes of five processes, which counts the 110 MiB that they inherit five times. Those are mostly the
  imports of Numba, NumPy, aiohttp and polefuse. A worker adds 70 MiB per 100 replicated intersections, of which calibration has 17 and recent outcomes 11.

## Measurements at 8e5d2e8b or earlier, from the manual

Unless a section says otherwise, these figures are for 200 intersections on three nodes of two
workers, with the simulator, on one 32-core AMD EPYC VM. The subscribers read one
binary stream per sector from each of two replicas, as the client does by default.
Python is CPython 3.11, built without profile-guided optimization.

### Server CPU

The command is `polefuse run bolinas --set duration_s=25`, with TLS. Three rounds, with seeds 61421 to 61423, alternated with release
0.3.0 on an idle VM, and both shared their streams. CPU is the user and system time of all three nodes during 15 s. It does not count
the kernel worker that flushes asynchronous vote writes. All six runs were valid, and none had a late result.

| Version | ms per result | Ratio | Median and slowest latency, ms |
|---|---|---|---|
| 0.3.0 | 0.54, 0.57, 0.54 | | 48 to 49, and 140 |
| This release | 0.39, 0.36, 0.42 | 0.73, 0.64, 0.77 | 51 to 52, and 152 |

The next variants ran four at a time on one VM, with seeds 61401 to 61403, which raised their latencies. The load generator of 0.3.0
then fell behind, so its figures here are from **invalid** runs.

| Settings | ms per result | In 0.3.0 | Median latency, ms |
|---|---|---|---|
| Defaults | 0.41, 0.38, 0.36 | 0.72, 0.60, 0.60 | 61 to 68 |
| `subscribers.connections=per_intersection` | 0.47, 0.43, 0.41 | 0.77, 0.64, 0.67 | 61 to 68 |
| `model.bundle=dense` | 0.44, 0.41, 0.39 | 0.73, 0.60, 0.61 | 91 to 94 |
| CPython 3.14 from conda-forge | 0.39, 0.37, 0.34 | | 59 to 65 |

The target of half the CPU time of 0.3.0 is missed.
[The journal](per-result-work.md) divides the time by stage, and compares each stage with its limit.

`python -m benchmarks.server_stages` measures those stages. `python -m benchmarks.server_cpu REVISION` compares the working tree with
a revision, with TLS, and fails if it takes over 5% more. It plays both at the same time on four or more cores. On a quiet host, equal
versions differed by at most 1.6%, and a planted regression of 10% showed as 9 to 12%. On a busy one, rounds differ by up to 15%.

### Disk and network

A replica stores about 330 bytes per result; storage.md describes the format. A typical
result is about 5 kB as JSON and 0.93 kB in the binary stream, from each replica. Where packets are
expensive, such as through a tunnel, JSON therefore costs more CPU time than it does on loopback.

`python -m benchmarks.packets --set site.intersections=75 --set cluster.sectors_per_shard=3 --set seed=61411` counts the packets that
the servers send and receive at an MTU of 1,500. Each row is one run. The target of 6 per result is missed.

| Packets per result | From poles | To poles | Between servers, counted at both ends | To and from subscribers | Total |
|---|---|---|---|---|---|
| One stream per sector | 3.7 | 1.1 | 2.5 | 2.3 | 9.5 |
| One stream per intersection | 3.7 | 1.1 | 2.4 | 4.9 | 12.0 |

### Rereads and memory

In the runs above with CPython 3.11, the resident sizes of a node's five processes added up to at most 893 to 924 MiB, against 1,455 to 1,557 MiB in 0.3.0.
That sum counts shared pages repeatedly, and misses the target of 700 MiB. In another run, the node's proportional set size was 390 MiB.
CPython 3.14 adds 120 MiB to the sum. Each HTTPS connection has up to 0.6 MiB of buffers.

`python benchmarks/rereads.py DIRECTORY` measures reads of ten million stored results under live load,
and `python benchmarks/soak.py MINUTES` measures memory under reconnecting subscribers and pauses.
Neither has been run on this release.

# The work that grows with datagrams, tokens and streams

## Problem

Outside fusion and the register, a result took 0.15 to 0.17 ms against a floor of about 0.05, and the aim was half. **It was missed.**
These stages now take 10 to 18% less, and a whole server 3 to 4% less. No format changed.
A worker of a large site gains more, from [a scan of the site in every frame](bug-epoch-change-in-every-frame.md).

## Method

The host was a 32-core AMD EPYC VM with a load average of 15 to 90, of which the runs had four cores. Python was CPython 3.11 without profile-guided optimization.
"Before" is `5123ff0a` without `f795c15c`, and "after" is `5123ff0a` with only the changes of this entry.

- **Samples.** A signal from `perf_event_open`, every 200 µs of a worker's CPU time, recorded the instruction pointer and the Python stack. That separates a kernel's loop from the cost of calling it.
- **Pairs.** Both versions played the same virtual shard of 50 intersections on one core at the same time, with thread CPU timers. Their outcomes, stream records, JSON and downlink datagrams had equal hashes.
- **Real runs** of `benchmarks/server_cpu.py`, which plays both versions at once.

## Where the time goes

One sampled run each of 100 intersections in shards of two sectors, with `compact`, TLS and binary streams, in µs per result over three replicas.
The host was slower in the second run, so that column is scaled by 0.83, the ratio of all other work. Another such pair gave 10% instead of 18%.

| Stage | Before | After | What remains |
|---|--:|--:|---|
| Rereads, one per 50 results | 28.8 | 27.1 | 5 of decoding and 4 of TLS and TCP. The rest is aiohttp and the token's checks, where no function has a tenth. |
| Receive 3.8 datagrams | 10.2 | 9.7 | 7 in `recvmmsg` |
| Authenticate | 15.5 | 9.2 | 4 in OpenSSL |
| Hellos | 5.9 | 5.6 | Interpreted. A quarter derives each pole's keys, once per boot and replica. |
| Parse | 10.2 | 6.5 | About three parses per frame: one for each batch, and one for the late uploads |
| Decode 80 tokens | 11.3 | 9.4 | 4 with warm caches; its table has 380 kB |
| Evidence and the pipeline's glue | 11.4 | 7.3 | About eight kernel calls |
| Coverage | 11.5 | 8.7 | Learning takes 4, and 1.1 with warm caches |
| Pack | 6.2 | 5.3 | 3 with warm caches |
| Apply the decision | 10.2 | 9.2 | Interpreted, three times |
| Seal and send a grant | 17.5 | 14.6 | 8 in `sendmmsg`, which on loopback includes the delivery |
| Decode the outcome twice, and write two streams | 19.8 | 17.2 | 6 of TLS and TCP |
| Total | 158.7 | 129.8 | |

System calls and ciphers take 27 µs, and the loops about 13 with warm caches, so the limit is 40 µs. **The stages are at 3.2 times that.** The difference is 68 µs of interpreted code and of entries into kernels, and the cache misses of the loops.

The first call after a sleep and a sweep of 2 MB shows what an entry costs. The timer itself takes up to 5 µs of each cold figure.

| Call | Cold, µs | Repeated, µs |
|---|--:|--:|
| A kernel with one integer | 10 | 0.9 |
| With twelve arrays | 24 | 2.3 |
| With a named tuple of those | 52 | 7.0 |
| Returning one array; a named tuple of twelve | 36; 66 | 2.2; 11.3 |
| `np.add`; `array.any()` | 24; 45 | 2.8; 3.2 |

## What was kept

Gains are from pairs, in µs per frame of 50 results, which took about 4,800 in these stages. Changes in one row were not timed apart.

| Change | Its own gain |
|---|---|
| `nonallocating_kernel` for the datagram kernels, buffers that outlast a batch, and `memmove` for copies | Authentication: 608 to 435, and 585 to 428 |
| A table of grants is packed by `struct` instead of `array` | 397 to 331, and 408 to 327 |
| A kernel keeps the classes of its results in static variables | With `memmove`: parsing 401 to 366, decoding 422 to 382, splitting 192 to 175. A second pair showed no gain in decoding. |
| The receivers' monitor lists a relay's senders, instead of parsing it again | Parsing: 366 to 280 |
| Reports, sensor samples, codec keys and sums in kernels | Glue: 780 to 600 |
| Plain tuples instead of named ones as arguments, and grouping tokens without a branch | Packing: 305 to 277 |
| The index code loads both candidate binomials ahead | Warm: 52 to 33 |
| Tokens of one rate share its search | Warm: 22 to 12 |
| Sensor sets are rebuilt after a change, not every second | 75 in the samples; not timed in pairs |
| A stream remembers its first index, and a request for a grant skips other cohorts | Not resolved |

| Real runs, three rounds | Before, ms per result | After | Ratio |
|---|---|---|---|
| `compact`, 100 intersections, TLS, both at once | 0.425, 0.424, 0.405 | 0.407, 0.405, 0.392 | 0.958, 0.956, 0.967 |
| 50 intersections, a JSON stream each, TLS, both at once | 0.492, 0.505, 0.450 | 0.472, 0.488, 0.438 | 0.959, 0.966, 0.973 |
| 200 intersections without TLS, alternately, from `/proc` | 0.369, 0.391, 0.345 | 0.380, 0.363, 0.324 | 1.03, 0.93, 0.94 |

These used the batched generator, were valid, and had no late result. During the last row, the whole VM lost under 1.4 s per run to steal; the others did not record it.
Three rounds with `detections`, which need the full generator, were **invalid** on four cores: 0.293, 0.220 and 0.281 before, and 0.235, 0.271 and 0.253 after.

Pairs with three further seeds gave these ratios for the stages without sockets and HTTP, all with equal hashes:

| Bundle | Before, µs per frame | Ratio | Fusion, for comparison |
|---|---|---|---|
| `compact` | 5,233, 4,519, 4,483 | 0.84, 0.85, 0.85 | 4,000 to 4,600 |
| `dense` | 5,521, 5,780, 5,462 | 0.86, 0.86, 0.89 | 3,800 to 4,100 |
| `detections` | 4,951, 4,041, 4,116 | 0.86, 0.85, 0.84 | 8,900 to 10,700 |

## What failed

| Idea | Result |
|---|---|
| Decode a column's positions first, and its values in vectors (`experiments/two_pass_column_decoder.patch`) | 46 µs against 39, warm. Each position waits three cycles for the previous one, and the old loop was near that. A first comparison showed 76 against 127, which was the host's noise. |
| Prefetch the coverage cells two intersections ahead | 289 against 281 in a pair |

| Not built | Bound, of a whole server | Reason |
|---|---|---|
| Answer rereads without aiohttp | 3.5% | A second HTTP parser and a second check of tokens |
| The owner streams the rows that it has packed | 0.6% | A second path to bytes that must equal a reread's |
| Kernels check their own argument types, without Numba's dispatcher | 2% | It would depend on the memory layouts of CPython and NumPy |
| One kernel call for all parts of a frame's grants | 0.2% | |

## Reads

`python -m benchmarks.read_rates`, one run each: one reader of a shard of 50 intersections, under live load. The worker gives readers only a share of its time.

| Results per second, for 600 frames | Before | After |
|---|--:|--:|
| Replay of an intersection | 3,300 | 2,900 |
| History of an intersection | 3,000 | 2,900 |
| History of a sector, JSON | 17,000 | 38,000 |
| History of a sector, packed | 39,000 | 55,000 |
| History of a shard, packed | 388,000 | 445,000 |

Ten frames take 2 to 9 ms in every form. A sector's JSON was selected, packed and decoded again; it is now rendered directly, in 113 µs per frame instead of 272.
A packed selection is one kernel, with 83 µs instead of 159. The other rows did not change, and show the noise. One intersection needs its whole shard decoded, because a column of two widths has no random access.

`export` is unchanged. From packed outcomes in memory, a result takes 2.9 µs to decode, 3.7 to build its columns and 13.9 in Arrow's Parquet writer, which makes 49,000 a second and core.
Without dictionaries the writer takes 11.0 µs, for files 1.7 times as large. The target of 200,000 is 5 µs, so [Parquet's writer](archive.md) alone rules it out. JSON Lines take 4.3 µs, without the network and the file.

## Wrong guesses

- **The column decoder is slow.** It takes 55 µs for a shard when warm, and 160 in a worker. Its loop is not the cost.
- **`0.0 in weights.tolist()` is cheaper than `weights.all()`.** Creating 250 floats cost 0.8 µs per result, so a kernel now returns the flag.

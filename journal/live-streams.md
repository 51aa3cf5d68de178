# Live streams

## Problem

Publishing took 12% of the servers' CPU time, and rereads 5%. About 2,400 streams on one worker made
other subscribers late, because one loop wrote to all of them before the next frame could run.

## The cost of publishing

These are the median CPU times for one replica to publish a binary frame of 25 intersections over
loopback. An 8 ms sleep before each call leaves the caches as cold as on a server.

| Microseconds | Plain | TLS |
|---|---|---|
| 25 bare `write` calls, the floor for 25 connections | 395 | |
| 25 streams, with separate kernels to decode and to split | 886 | 1,395 |
| 25 streams, with one kernel (chosen) | 687 | 1,096 |
| One stream for the sector (offered) | 364 | 508 |

Decoding and splitting took 60 µs with warm caches and 367 µs with cold ones, over half of it in the
Python and NumPy calls around the kernels. One kernel from stored bytes to HTTP chunks takes 225 µs.
The other 70 µs are the Python loop, so we did not compile the writes. A faster bit reader gained 17 µs
warm and 11 µs cold, and was dropped.

In pairs of simultaneous runs of `bolinas` with 100 intersections, the single kernel saved 1.2% and 0.9%
of all server CPU time. `subscribers.connections = "per_sector"` saved a further 4.9% and 6.2%.

## Two replicas instead of three

We first rejected a silent third replica, assuming that its stream would have to stay open and start
without a gap. That was wrong. After any single fault the two healthy replicas decide and publish, so
any two streams include one that is on time, and the third only restores redundancy. The choice belongs
to the subscriber, and the server needs no mechanism. The cost is up to 3 s on one stream after a fault.

Three simultaneous runs of `bolinas` with 50 intersections on a busy host took 16.17 ms per sector and
frame with three streams, 15.32 with two, and 14.70 with two packed sector streams. No result was late.
An earlier set ran while the host was saturated, had 175, 25 and 75 late results, and took 19.28, 18.83
and 18.45 ms.

## One call per direction

Median CPU time in µs for 25 results with random values, warm and after an 8 ms sleep:

| | Before | After |
|---|---|---|
| Pack: one kernel instead of two, and one pass per field instead of per byte | 146, 442 | 76, 281 |
| Decode and render one result in one kernel | 81, 358 | 69, 276 |
| The same for all results, as Server-Sent Events need | 162, 469 | 95, 295 |
| The client parses one record | 65, 231 | 19, 134 |

Writing whole fields in the decoder, instead of one pass per byte, was dropped: splitting took 62 and
231 µs instead of 54 and 174. A compiled send loop was not built. It could save about 70 µs, but only
without TLS, which means only on loopback.

Rereads of the last 30 s now come from the published outcomes, without the replica or a disk thread.
They still decode the whole sector, because a column with two widths has no random access.

## Stored outcomes on the wire

A sector's rows take 23 kB per frame and its stored outcome 8 kB, which the server can send without
decoding it. The client decodes it with the server's kernel. That is optional, because a subscriber
would otherwise have to load Numba and compile on its first start.

## Protected subscribers

The first four streams of an intersection are written with the decision. The others share the
allowance for reads, oldest first, and skip a frame that they do not reach. Refusing streams above a
limit would have been simpler, but an idle worker can serve a thousand of them.

`benchmarks/overload.py --streams 2400 --readers 4` ran once before and once after the change. The slowest
result took 220 and 183 ms, and accuracy was 97.65 and 98.07. Neither run had a late result, since a
subscriber's first copy can come from another replica, and the load generator lagged in both. The extra
streams received 102 and 45 MB/s, and the readers 14 and 43 MB/s.

## Reconnecting over TLS

Handshakes now get the share that frames leave below 0.9, instead of a fixed third. With this machine's
[3.9 ms handshake](connections.md), a worker accepts 134 connections a second at a share of 0.7, and 57
at 0.3. After a node was killed and restarted, 300 streams reconnected to one worker within 5 s of the
first, and no result was late. A site of 13,500 intersections on 144 workers has 281 streams per worker,
or 12 with one stream per sector.

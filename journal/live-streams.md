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

Rereads are no cheaper. One costs about 1 ms in a cold wake-up that passes through aiohttp, a disk
thread and the decoder. Halving that would probably take an HTTP parser of our own.

## Must all three replicas publish?

A silent third replica would save a third of the figures above: about 4% of server CPU time with a
stream per intersection, and 2% with one per sector. The owner and the voting standby learn a decision
first, so either covers the other's failure. However, those roles move with every takeover and every
third vote, and a subscriber may be cut off from any node. The third stream would have to stay open and
start without a gap. That is too much mechanism for 2%, so all three publish.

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

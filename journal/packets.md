# Packets per result

## Problem

On separate machines, a tunnel takes about 33 µs of a server's own cores for each packet, which at 400 intersections was half as much as the service itself.
A result took 9.5 packets at an MTU of 1,500, and the target was 6. **The target is missed, and lies below the floor while every pole uploads in every frame.**

## The count

`python -m benchmarks.packets --set site.intersections=50` counts in a network namespace, with TLS and 10% radio loss. A packet between servers counts at both ends.
Each column is one run. The host had up to 60% steal, so a preloaded library made all clocks two or three times slower. The acknowledgements depend on timing, and differed most between runs.

| Per result | 0.3.0 | Before | `compact` | With packed streams | `detections`, before | `detections` | Floor |
|---|--:|--:|--:|--:|--:|--:|--:|
| Uploads | 3.59 | 3.62 | 3.60 | 3.60 | 3.60 | 3.59 | 3.6 |
| Grants, hellos and replies | 1.03 | 1.07 | 1.08 | 1.04 | 1.16 | 1.07 | 0.9 |
| Between servers: data | 2.17 | 1.92 | 1.96 | 1.94 | 2.17 | 2.00 | 1.7 |
| Between servers: parity | 0.49 | 0.28 | 0.28 | 0.27 | 0.31 | 0.31 | 0 |
| Snapshots, with acknowledgements | 0.38 | 0.36 | 0.36 | 0.32 | 1.79 | 0.50 | 0 |
| Streams and rereads: data | 2.28 | 1.86 | 1.85 | 0.71 | 1.97 | 1.75 | 0.6 |
| Their acknowledgements | 2.26 | 0.50 | 0.40 | 0.24 | 0.67 | 1.47 | 0.1 |
| Total | 12.2 | 9.6 | 9.5 | 8.1 | 11.7 | 10.7 | 6.9 |

The third and fourth columns are of `595a961e`. Release 0.3.0 has its default of a stream per intersection, and no shards.
The `detections` columns play `benchmarks/detection_recording.py`. The load generator lagged in the first of them.

The floor keeps the uploads, one grant per pole in five frames, one copy of the 20 kB outcome for each standby, half of the uploads relayed, and packed streams from two replicas.
A shard's frame had these blocks between servers:

| Blocks per frame | Count | Packets, with parity |
|---|--:|--:|
| The proposal to the standby, and the decision to the third replica | 2.05 | 36.6 |
| Relayed uploads | 1.09 | 10.7 |
| Votes | 1.68 | 3.4 |
| Heartbeats, the balancer's reports, announcements and probes | 2.05 | 4.1 |

## What was kept

| Change | Its own gain |
|---|---|
| The detectors' statistics go with every fourth snapshot, after 30 s of whole ones. A standby that lacks them asks. | With `detections`: 0.93 to 0.43 packets of data. A snapshot had 400 kB, of which they were 255. Poles with two sensors gain twice as much. |
| The simulated subscribers of one process share a stream per shard, as the client always did | About 0.1 with the batched generator, and nothing for users |
| `ntcip` and `mqtt` can use packed streams. Simulated subscribers had silently received rows from every sector of a shard. | 1.4 packets, and two decodings of each outcome, which were 2.3% of a profile |
| A repeated announcement leaves with the balancer's report | 0.36 blocks and wake-ups per frame, by the table above; not timed alone |

Packed streams stay an option. They add 94 MB to an adapter, and 16 s of compilation to its first start, during which its controllers are in their fail-safe state.

## Not built

| Idea | Gain | Reason |
|---|---|---|
| Half of the uploads | 1.8 | It [costs accuracy](less-work-per-result.md). |
| No parity for heartbeats and reports | 0.07 | A lost heartbeat would arrive 500 ms later, and a peer times out after 1 s. |
| Delay the balancer's reports until another block leaves | 0.05 | It admits a move on the assumption that the previous second's report has arrived. |
| Rarer snapshots of the calibration | 0.27 | A new owner would continue from poses that are up to 12 s old. |
| Compress snapshots | Half of them | zlib took 4.5 to 6.4 ms for 400 kB, on the frame loop. |
| A better code for the unobserved rectangles | Under 0.1 | They are a fifth of a row, but already take about 4 bits per edge in an outcome. |
| A fixed receive buffer in the client, or Reno on live streams | Unknown | With 16 segments per frame on loopback, every variant had 2 to 9 acknowledgements, depending on when the reader woke up. The kernel had no `netem`, so a delayed or lossy path could not be tried. |

The last is worth trying on separate machines. BBR paces a stream's segments, which probably explains the run with 1.47 acknowledgements, and it limits a stream to four packets per round trip
for 200 ms from time to time. The links between servers use Reno for that reason.

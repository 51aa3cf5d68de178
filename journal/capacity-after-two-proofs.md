# CPU time and capacity with the rule of two proofs

**The goal of half the CPU time of 0.3.0 is missed:** `compact` takes 0.60 of it, and `detections` takes as much as it did. [The full size](where-the-time-goes.md) and [three small servers](separate-machines.md) have their own entries.

## Method

8723e83 alternated with the new source on a 32-core AMD EPYC VM that ran nothing else. Two runs played at a time, on 16 cores each, without TLS. CPU time is that of the nodes' process groups, read from outside during 15 s.
`compact` is `bolinas` with 200 intersections, and `detections` plays `benchmarks.detection_recording` at 100. The capacity runs pin three nodes to one core each, and play the field world for 36 s with the batched generator.
`kill` ends a primary for 8 s, and `slow` takes 60% of one node's CPU time for 20 s. The wait is how long all cores together waited for the host, during that version's whole round.

## At c98d9c68, seeds 93000 to 93002

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Wait for the host, s: 0.3.0, new | 13, 83 | 0.3, 2.5 | 1.5, 1.1 |
| `compact`, ms per result | 0.636 (invalid), 0.391 | 0.544, 0.320 | 0.575, 0.349 |
| Ratio | 0.61 | 0.59 | 0.61 |
| Its accuracy | 97.5, 98.1 | 97.8, 97.9 | 98.4, 98.5 |
| `detections`, ms per result | 0.620, 0.623 | 0.617, 0.606 | 0.619, 0.630 |
| Ratio | 1.00 | 0.98 | 1.02 |
| Its accuracy | 80.9, 81.5 | 81.4, 81.9 | 81.3, 81.7 |
| 600 `kill`: late and shed, of 216,000 | 450; 11,206 | 0; 225 (invalid) | 0; 3,234 |
| 500 `slow`: late and shed, of 180,000 | 525; 24,452 (invalid) | 0; 0 (invalid) | 0; 75 |

In an invalid run the load generator lagged. We did not run `dense`, or 450 `kill`.

## At 7ebca7a1, seeds 92000 to 92002

This was before shards of three and the overload work, on a host that withheld much more. The new source's `detections` ran beside a capacity run and the old one's alone, so that pair is not comparable.

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Wait for the host, s: 0.3.0, new | 11, 71 | 107, 12 | 0.7, 254 |
| `compact`, ms per result | 0.634, 0.519 | 0.720, 0.402 | 0.603, 0.518 (invalid) |
| `dense` | 0.648, 0.548 | 0.741, 0.425 | 0.624, 0.542 (invalid) |
| `detections` | 0.760, 0.925 | 0.794, 0.784 | 0.572, 1.008 (invalid) |
| 600 `kill`: late and shed | 1,400; 25,527 | 300; 12,795 | 1,550; 56,224 |

## Each change's own gain

3e5e9179 took 0.70 of the time of 0.3.0 in one run. These gains were measured separately, on a busy host.

| Change | Gain |
|---|---|
| [Shards of three](first-takeover.md) | About 10% |
| [Uploads, coverage and publishing](datapath-cpu.md) | 3 to 4% |
| [The register and the wake-ups](frame-wake-ups.md) | About 3%, barely resolved |
| [Fusion of detections](fusion-profile.md) | 9 to 15% of fusion; nothing for the other bundles |
| [No scan of all routes per frame](bug-epoch-change-in-every-frame.md) | A tenth of a core per worker at 13,500 intersections, by calculation |

## `detections` with equal shards

The two rows above differ in more than their bundle. A site with a worker for each sector has no shards, so the 100 intersections paid for every frame's commit three times as often as the 200.
`benchmarks.server_stages` separates that, with 75 intersections, TLS and its own timers. The bundles alternated. The generator cannot play 200 intersections of a recording on the four cores that we had.

| ms per result | `detections` | `compact` | Ratio |
|---|---|---|---|
| One sector per shard | 0.625 | 0.534 | 1.17 |
| Three | 0.427, 0.454, 0.497 | 0.318, 0.346, 0.372 | 1.34, 1.31, 1.34 |

In the first pair with three, fusion and calibration explain 0.094 of the difference of 0.109 ms, and the planner's search for omissions 0.011. Every other stage is equal within 0.003.
So no cost outside fusion was worth removing, and the sizing now divides by 1.35 instead of 1.8. The recording is synthetic.

## What stands in the way

- **`detections`, which real sites use, is the worst gap.** Its fusion takes about 0.17 ms per result in replays, twice that of `compact`, mostly in the scalar existence model.
  The fixes of radar echoes, knocks and neighbours' surveys added work that nobody timed.
- **About 0.15 ms per result grows with frames,** against 0.05 for its system calls and ciphers. Two proofs need 8 of a frame's 11 cold wake-ups, and only larger shards divide them. Shards of four made a third of the takeovers with `detections` abstain.
- **About 0.13 ms grows with uploads and streams,** against 0.04, without a hot spot.
- **600 intersections need 2.1 cores at 0.35 ms, and two survivors have 2.** They fit only in economy plans and on a quiet host.
- **An abstain still costs 32 to 48% of a result,** so [an overload](overload-control.md) of twice the capacity leaves few results.

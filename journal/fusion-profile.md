# Fusion: a profile by inlined function, with detections and without AVX-512

## Problem

Fusion and calibration should take 0.08 ms per result. Nobody had timed them since release 0.4.0, nor profiled them with `detections`.
**`compact` and `dense` are about at that target on Zen 5, and did not get faster there. `detections` takes 9 to 15% less time, and still twice the target.**

## Method

The arguments of fusion were recorded in virtual runs of 25 intersections, for 45 or 60 s. "Scenes" are 25 scenes of the suite in one sector, and "clutter" is
`benchmarks.detection_recording`. Versions fused each frame in turn, with 24 MB written between frames. Times are thread CPU time after the first 10 s, and include the planner's
view and the searches between frames. `benchmarks/fusion_cpu.py` now does the same for any bundle or recording, without the view. No real server was timed.

The host was a Zen 5 VM with a load of 30 to 90 on 32 logical cores, so one replay took anything from 63 to 98 µs. Ratios within a run repeat to about 2%, and smaller gains are uncertain.
`perf` had no hardware counters. Its samples were attributed to inlined functions, by compiling with line tables, linking each cached object file, and asking `llvm-symbolizer`.

| µs per result at 3e5e9179, in one run | Tokens, slots per frame | Fusion | View | Calibration | Searches | Total | Searches in the first 10 s |
|---|--:|--:|--:|--:|--:|--:|--:|
| `compact` | 1,950, 1,270 | 68 | 3 | 13 | 3 | 86 | 26 |
| `compact`, field world | 1,750, 1,990 | 76 | 4 | 14 | 4 | 98 | 34 |
| `dense` | 650, 920 | 51 | 2 | 21 | 11 | 85 | 24 |
| `detections`, clutter | 1,260, 1,000 | 158 | 2 | 20 | 5 | 185 | 28 |
| `detections`, scenes | 1,010, 850 | 157 | 2 | 15 | 26 | 200 | 31 |

With `compact`, association takes 14 µs, transpositions with their cache misses 10, the filter 8, conversion and sorting 6, the network 4.5 and Python about 4. The tests for neighbours'
surveys, which are new since 0.4.0, take 2. With detections, the model of existence adds 62, `exp` and `log` 13, and the box correction 15.
A takeover of 25 intersections takes 1.5 to 1.8 ms for the snapshot, 0.7 to 1 ms for seeding, and 3 ms for its first frame, against 2.4 to 2.6 for the next two. It was left alone.

## What changed

The own gains are from one profile of the clutter before and one after, in µs per result.

| Change | Own gain |
|---|---|
| The cells of the sensors' maps of visibility are aligned, and prefetched one slot ahead | 24.1 became 12.6, with the prefetch |
| A vector test selects the boxes near each vehicle, and loops end at the largest number of poles | 12.9 became 6.8 |
| `third_steps` skips its ring buffer unless the sensor is slow | 5.1 became 2.2 for the preparation of detections |
| The rule for unsent sightings applies only to plausible pairs, and reads the link last | 4.0 became 2.4 for the scoring of pairs |
| Exponentials and logarithms with a factor of 0 are skipped | 13.5 became 11.1 |
| Class probabilities in one vector; fewer branches for duplicates | None that the profile resolves |
| All of these together. The outputs are equal up to rounding. | Ratios of 0.85 to 0.88 in four runs of the clutter, and 0.90 to 0.91 in five of four sets of scenes |
| Landmarks are prefetched, verification builds its views on demand, and a foreign token is tested last | 0.98 to 1.01. No output changes. |
| Without AVX-512, blocks are transposed in quarters, which need no spills | 0.91 and 0.97 for `compact`, and 0.98 for scenes. No output changes. |

The last row is for code that was generated for Zen 3 and ran on this host. Before, that code took 1.29 times as long as the native one, and a third of the difference was transpositions.
The rest is the network and the filter, at half the width.

## What failed

| Attempt | Result |
|---|---|
| Huge pages for the slots, links, modes, tokens and views | 0.99 to 1.00 |
| Constant pivots in the Kalman update, which remove half of its instructions | No gain. Those were integer instructions, which had run beside the vector ones. |
| Scoring a knock's motion without branches | Calibration took 4% longer with `dense`. We had guessed that mispredictions dominate, but the skipped blocks were worth more. |
| No loop vectorizer; no partial unrolling either; the SLP vectorizer | 1.00; 0.98; 0.99. They are options of the whole process, and would apply to a user's encoder. |
| No wraparound of negative indices | 0.97. Rejected: `NO_SLOT` is -1, so a missed use would read outside a mapping. |
| Converting the batch in its own order, with contiguous loads instead of gathers (`experiments/contiguous_conversion.patch`) | Conversion and sorting fall from 8.4 to 6.7, but the tokens leave the cache before they are associated. The total is 0.985. |
| With detections, a slot with an existence below 0.2 and no token is estimated every fourth frame (`experiments/deferred_detections.patch`) | 0.97. On 75 scenes, missed road users go from 2.49 to 2.46%, and false ones stay at 0.82%. With a limit of 0.025, 0.99. |

The last two work, but change results, and the test suite was not run to its end with them. A gain of 1 to 3% of fusion did not justify that while the model of existence was changing.

## What stands in the way

The roofline of [the previous entry](fusion-in-vectors.md) is about 0.04 ms per result on Ice Lake. Here the network does 16,000 vector products per result in 2.8 µs, which is near two per cycle on a shared core.
Nothing else is that dense, and no single function of `compact` has over 5% except the transpositions. A replay without the eviction was within the noise of a separate one with it.

- The model of existence still takes about 50 µs of scalar code, for 40 slots with four or five views each. Only a rewrite with one slot per lane would halve it, and its sensors learn from one view after another.
- With detections, 94 to 96% of the slots are estimated in every frame, against half with `compact`, and a third of those have no token. Deferring confirmed ones needs the filter's process noise for the skipped frames, and a network fitted to that.
- `dense` has small uploads, so a group that is not dormant tests each of them for a knock, for 15 µs. Testing fewer would find a knock later.
- The scenes have faults by design, and their searches spend the initial credit. Later, the credit limits them to one step in ten frames.

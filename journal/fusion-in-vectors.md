# Fusion: the remaining scalar loops, and less work per slot

## Problem

Fusion without calibration took about 0.135 ms per result, and the target was 0.06. **It was missed: fusion now takes 70 to 75% of that time.**
All times are from a shared Ice Lake VM, whose speed changes by a factor of two with its neighbours' load. Versions therefore ran in turn on one
core, on the same recorded batches, with 24 MB written between frames.

| `python -m benchmarks.fusion_cpu 01a55688`, 50 intersections | Before, ms per result | After | Ratio |
|---|--:|--:|--:|
| Standard world, seeds 9001 and 9002 | 0.126, 0.150 | 0.094, 0.113 | 0.75, 0.75 |
| Field world, seeds 9003 and 9004 | 0.163, 0.149 | 0.114, 0.105 | 0.70, 0.71 |

Detections cost more. Twenty-five scenes of the suite in one sector took 0.59 ms per result before and 0.41 after, in one run on a busier host.
The resident memory of one fusion of 25 intersections, with its calibration, fell from 13.2 to 10.7 MB.

## Roofline

A standard frame of 25 intersections has 1,930 tokens and 1,250 slots, of which 680 were estimated.

| Resource | Work per frame | Measured rate | Bound, ms |
|---|---|---|--:|
| Slot network | 440,000 vector products of int16 pairs | 0.38 ns each, as for a float32 multiply-add | 0.17 |
| Motion filter | About 500,000 vector operations (estimate) | The same | 0.19 |
| Transpositions | 7,900 tiles of 64 shuffles | One a cycle | 0.18 |
| Memory | About 42,000 cache lines (estimate) | 12 ns each from DRAM, with any prefetch pattern | 0.50 |

The sum is 0.04 ms per result, without association, publication or calls from Python. The target was 1.5 times that, and fusion is at about 2.5 times.

## What changed

The kernels were compiled with line tables, and `perf` samples were attributed to inlined functions. Existing vector code was cheap: all of a slot's
network inputs took 22 µs per frame. Scalar loops with mispredicted branches, and cache misses, took the rest. The first six rows are from one profile
before and one after, in µs per frame. They exclude transpositions, which grew from 430 to 690.

| Change | Its own gain |
|---|---|
| Networks multiply int16 pairs, for which LLVM emits `vpdpwssd` | 536 became 305. The outputs differ by under 0.003 in root mean square. |
| The covariance's outer products are unrolled by an intrinsic | 462 became 334 |
| Tokens are matched eight poles at a time; only unexplained ones wait for new slots | 983 became 647 |
| Misses are described 16 slots at a time | 331 became 210 |
| Neighbours likewise | 222 became 111 |
| Static clutter is not advanced until it is due | 143 became 146, so only its transpositions were saved |
| Prefetching slots, links and measurements one block ahead; one scan of the slots' flags per pass | A ratio of 0.86 at 25 intersections became 0.76 at 100 |
| Standing slots with an existence below 0.1 are estimated every sixth frame, and old clutter every 48th | 879 estimates became 732 in the field world, and 676 became 625 in the standard one |
| With detections: prefetching views, no `hypot`, fewer exponentials | The model of existence took 4.4 ms per frame instead of 7.2, and the box correction 1.0 instead of 1.6 |

Replayed on the same batches, accuracy went from 96.52 to 96.50 on 14 field seeds, from 93.33 to 93.34 at 0.25 Mbit/s, and from 98.39 to 98.37 on six standard seeds.

On the virtual clock, seeds 2101 to 2103 score 96.7, 96.5 and 93.1 at 20, 1 and 0.25 Mbit/s, against 96.7, 96.4 and 93.5. The last is lower. On six seeds, three
revisions up to the vector rewrite scored 93.2 to 93.3 there, and five later ones 92.8 to 93.1. The step lies in the eight commits from `5244ec5b` to `9d9e0f33`,
none of which changes fusion, and restoring the old deferral did not undo it. Any change of timing moves one seed by about 0.35, so it may be chance. We found no cause.

## What failed

| Attempt | Result |
|---|---|
| We guessed that vectors would halve association and estimation | The first version saved 14%. Its transpositions waited for the cache lines that the scalar code had waited for. |
| Huge pages for all arrays | 2 to 7% faster, for more resident memory. The arrays are plain mapped pages instead, which costs 1.5%. |
| Hardware gathers | 12.9 ns instead of 11.3 |
| Prefetching into L2 only, or spread over the computation | In a C model of the filter's accesses, at most a quarter of the stall |
| Inlining all transpositions | No gain |
| `steady_period_frames` 2 | 125 fewer estimates, for 0.09 points and 0.9 of mAP at 0.5 m. It stays off. |
| The same for pedestrians only, or for precise vehicles only | 67 or 53 fewer, for 0.2 or 0.4 of mAP at 0.5 m |
| Ending a deferral at a surprising position, with feature tokens | 24 more estimates, and no gain in accuracy |
| A period of 4 beyond 44 m | 23 fewer, and 0.79 false objects per 100 instead of 0.67 |
| Deferring objects that rest with a probability over 0.6, or 0.3 | 27 or 50 fewer, and 0.68 or 0.73 false objects instead of 0.65 |

## What stands in the way

The profile is flat. At 100 intersections, association has 22%, conversion and sorting 12%, publication 11%, the filter and the network 9% each, misses 6% and neighbours 5%.
Waiting for memory is over a quarter of the whole. Two larger steps remain, and neither was built. The decoder could write fusion's tokens itself, which saves
two transpositions and 110 bytes per token. The five motion modes, at 960 bytes per slot, could stay transposed for slots that are due in every frame.
Fewer tokens would save more, but [cost accuracy](less-work-per-result.md).

## No rule could be deleted

Each rule was switched off on 50 tuning scenes, whose error was 3.62%. The scenes lack the cases that the rules exist for, so the rules' own tests ran too.

| Without | Error, % | Its tests |
|---|--:|---|
| `third_steps` | 3.61 | Fast cars in two lanes are lost |
| The odds of `first_steps` | 3.67 | Fast cars are lost |
| `has_unsent_sighting` | 3.58 | The 16 tests of queues pass. Small grants were not tested, so it stays. |
| `delayed_copies` | 3.62 | A braking car has an alarm with its copy |
| `splits` | 3.65 | Adjacent road users stay merged |
| `mispairing` | 3.62 | Queued cars get speeds |
| `vehicle_boxes` | 3.60 | Not run; no scene has a near-side camera |
| Removing a vehicle inside another; `noise_floor`; `noise_scale`; `deferral` | 3.65; 3.64; 3.76; 3.67 | Not run |

`fusion/` without calibration therefore grew from 9,400 to 10,400 lines, about 200 of them for the longer range.

## Accuracy with detections

| `score_scenes.py`, correct surveys | Error, % | Worst tenth | Missed | Collisions warned | False alarms an hour | With a knocked pole |
|---|--:|--:|--:|--:|--:|--:|
| Seeds 5000 to 5119, before | 2.9 | 11.4 | 1.9 | 85% | 36 | 2.9 |
| After, with the concurrent changes to calibration | 2.9 | 11.2 | 1.9 | 86% | 31 | 2.9 |
| New seeds 7000 to 7079, after | 2.5 | 10.1 | 1.6 | 94% | 41 | 2.8 |

The new seeds have no baseline, so they show the spread between sets of scenes, and not a gain.

- **Mcity's headings.** The lidar mirrors them, which changes an axis only in a turn. The filter took that for a skid. A driving vehicle's heading
  over 35° off its course is now replaced by the course, with a wide variance. Backward headings above 2 m/s fell from 71 to 13 of 1,500 in the fitting half. Ignoring such a heading
  instead let its variance grow until the filter accepted the next one. **In the test half they rose from 51 to 101 of 2,800.** One car causes 83: it turns below 2 m/s,
  where the mirrored heading still counts, and then drives on below 3 m/s, which passes for reversing. The old filter's noisier speed had probably crossed that limit. A limit on the
  distance that a vehicle reverses after it has driven should end this, and was not tried.
- **Takeovers.** The slot network took a continued object for a new one. It now gets an age of 4 s. Over 26 instants of a failover, a grazing collision had
  under 1 s of warning in one instead of five. Running the network six times per frame to settle its memory left four. Neither helps a starting car.
- **The suite's misses** are mostly pedestrians of a group in one slot (0.85 of 2.4 points), then cars at 2 Hz, and one correct masked pole that calibration excludes.
  Twelve changes of association and existence parameters only traded misses for false objects. Apparent gains came from that one scene.
- **PETS without a fit** has 26 false objects per 100 in the fitting half. About a third are one standing source that two cameras score at 0.5 to 0.65, as they would a waiting person. Most others
  are one camera's copy of a person, displaced along its line of sight. Nothing was changed. One run of the test half had 27 false objects per 100, and an AP of 98.9 at 1 m.

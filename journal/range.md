# Publishing vehicles out to 200 m

## Problem

Results ended at 40 m, under 2 s before a stop line. That was too short for advance calls, dilemma zones and [priority](priority-policy.md).

## How the approaches reach a replica

| Option | Verdict |
|---|---|
| The replica reads the sector's map file | Not built. The file arrives asynchronously and may be missing, nodes have no geometry library, and a frame's area would depend on which node fused it. |
| Each site change derives outlines into `approaches_m` | Chosen. They travel with the revision, like a survey. An intersection at the default range stores nothing, and its checksum stays. |

Released clients reject unknown fields of an intersection, so the first version broke `/v1/site` for a site with such a range, for nine minutes on the main branch.

## Design

Fusion tracks the whole circle, and only publication uses the approaches. Tracking only the approaches was rejected on paper: a pole does not know them, so it would
report every candidate outside them as an omission. The pole learns the range from a hint field that its ranking does not use, so the protocol keeps its version.

Hazards stay within 40 m, because their network was fitted there, and a bearing error exceeds a lane's width from 100 m.

## What failed

Found in `benchmarks/long_range.py`, with two signals and 204 vehicles, at a range of 150 m:

| Step | Found at 100 to 125 m | ID changes |
|---|--:|--:|
| The plumbing alone, with the radar | 9% | |
| The advance radar faces within 60° of the pole's heading, and a distant slot's score follows its motion | 91% | 70 |
| A camera beside that radar | 94% | 56 |
| Overlapping distant slots are duplicates only if they move alike and one is new | 95% | 43 |

The first advance radar faced 135° from its pole's heading. The `compact` bundle was fitted to radars with ±60°, so it encoded that bearing with a stated error of 11 m at 140 m, against 5.6 m
afterwards. A site with such a sensor and feature tokens must fit its own bundle. The `detections` bundle passed all tests without either of the two rules.

The slot network gave a car that one radar had followed for 3 s an existence of 0.5. Fitting it again would need generated traffic beyond 55 m, which the frozen worlds lack.

I guessed that the ID changes were swaps between adjacent lanes. A trace showed oncoming cars deleting each other as duplicates, since their boxes overlap by the bearing error alone.
The rest are mostly cars that a bus or a truck hides for over a second. [Joining such tracks afterwards](last-wrong-answers.md#behind-a-bus) removed at most a quarter of the changes.

The radar alone never recognized a bus beyond 100 m. A radar that classifies by length was tried in the simulator, and the bundle read its evidence with the weight of the old one, so it helped only from 110 m.
It was replaced by an optional camera with three times the range, whose tokens the bundle knows. That factor was chosen before any result with it, and not changed.

The weight of 0.25 with which the planner values a distant slot is a first guess.

## Measurements at 8e5d2e8b or earlier, from the manual

### A longer range

`python -m benchmarks.long_range --seed 21 --signals 3` follows 320 vehicles of that corridor with `range_m` 150, the `compact` bundle, and a simulated advance radar and camera on each pole.
A vehicle on an approach is found if an object with a score of 0.5 is within 2 m plus 3% of its distance.

| Distance | Found | False objects | Mean error | ID changes | Buses recognized | The same without the camera |
|---|--:|--:|--:|--:|--:|--:|
| Up to 40 m | 99.9% | 0.4% | 0.35 m | 3 | 99% | 99% |
| 40 to 70 m | 98.5% | 2.5% | 0.62 m | 10 | 100% | 90% |
| 70 to 100 m | 95.9% | 1.9% | 1.10 m | 5 | 100% | 18% |
| 100 to 125 m | 93.4% | 2.8% | 1.48 m | 6 | 100% | 0% |
| 125 to 150 m | 87.9% | 2.5% | 1.78 m | 7 | 94% | 0% |

Within 40 m, the default range is equally accurate. **An ID does not always hold:** there is one change for every ten vehicles, mostly while a larger vehicle hides one. Few buses pass in such a run, and with seed 1 only half were recognized
beyond 100 m. At 0.5 Mbit/s for 25 intersections, 79% of the vehicles at 125 to 150 m are found and the ID changes double. The error within 40 m is then 0.40 m, against 0.37 m at the default range.

| Per result | 40 m | 150 m, in the approaches | 150 m, without a map |
|---|--:|--:|--:|
| Objects | 12.4 | 24.5 | 32.3 |
| Uplink bytes | 472 | 531 | 531 |
| Stored bytes | 277 | 466 | 687 |
| JSON bytes | 3,463 | 5,789 | 7,826 |
| CPU time of fusion, coverage and planning | 400 to 411 µs | 505 to 570 µs | 520 to 531 µs |

These are from `--signals 5 --duration-s 80 --learning-s 40`, with two or three runs each, two at a time on a busy machine. A larger sector costs less per result.

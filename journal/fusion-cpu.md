# Fusion CPU: explicit SIMD inside Numba

## Problem

Decoding and fusion took 5.7 ms of the 23.5 ms that a sector-frame cost in real server processes.
The aim was 2.5 ms with no loss of accuracy. [The fusion entry](fusion.md) had concluded that the
profile was flat, and that vectorizing across slots conflicts with fusing one pole after another.

All figures are from a 32-core AMD EPYC (Zen 5) VM whose speed drifts by 30% or more. Versions were
therefore run at the same time on one core, on the same recorded frames, sleeping 15 ms between
frames. That "cold" loop costs about as much as a real server. A `compact` frame has 2,640 tokens and
1,160 slots, 700 of them awake; a `dense` frame has 850 tokens.

## Roofline

| Resource | Work per `compact` frame | Bound |
|---|---|---|
| Slot network | 13 M multiply-adds at 32 a cycle | 0.11 ms |
| Filter, association, head | About 4 M operations at 16 to 32 a cycle (estimate) | 0.05 ms |
| Memory | 2 MB of slots, links and tokens; time to read them once when cold | 0.16 ms |
| Calls from Python | An empty frame when cold, measured on the new code | 0.4 to 0.5 ms |

The old code was about eight times the sum. Glue was not the main cause: 90% of the time was inside
kernels, which ran scalar float64 code with a branch per sensor, link and grid cell.

## The design

The conflict was imaginary. One pole's tokens go to distinct slots, so they can be updated together,
and a pole has about 26 of them. The obstacle was Numba, which vectorizes simple loops only.

`polefuse.simd` adds a Numba type of 16 lanes with the usual operators, and a *block*: 16 records
transposed onto the stack, with the same attribute names as the record. The filter therefore reads
as before, with `select_lanes` for `if`, and small functions serve scalars and vectors alike.
Transposing 16 by 16 words takes 11 to 15 ns. A short last block repeats its last row, so loops need
no masks. An infinite noise variance switches a lane's measurement off.

Storing slots as one array per field was rejected without a trial: tokens reach slots in random
order, which would take about 120 gathers and scatters per block instead of 16 transpositions.

| Stage, µs when cold | Before | After | What changed |
|---|--:|--:|---|
| Decode `compact` | 823 | 472 | Fields are extracted by rotating one word in 16 lanes; series replace libm |
| Decode `dense` | 1,488 | 663 | The same, in chunks that stay in the cache |
| Sort and convert tokens | 367 | 252 | A bit mask per pole replaces scans of 6,400 entries |
| Predict | 751 | 162 | Blocks; one triangle of the covariance; links hold frames, not ages |
| Check poles, associate, update | 2,177 | 905 | Blocks; only contested pairs enter belief propagation |
| Misses, features, network, estimates | 1,428 | 485 | One pass per block; a matrix kernel instead of BLAS |
| Neighbours | 270 | 124 | A vector scan per intersection instead of linked lists per cell |
| Align poles | 119 | 103 | |
| Hazards | 371 | 121 | Blocks; the table is built without NumPy indexing |
| Objects and token lists | 227 | 230 | |
| Planner's view | 84 | 109 or 0 | Filled only if it is read |
| Total `compact`, with timers | 7,250 | 3,120 | |
| Total `dense` | 5,960 | 2,410 | |

The host was slow in that run. In a tight loop a `compact` frame went from 3.7 to 1.5 ms, and took
1.15 ms at best. Accuracy on six seeds stayed within 0.05 in each of six conditions. Cold compilation
went from 47 to 44 s, because helpers without Python wrappers (`internal_kernel`) offset the larger
code. Seeding and the first frame after a takeover went from 6.1 to 2.5 ms.

## Later steps, each by itself

| Change | Cold frame | Kept |
|---|---|---|
| Score a pole's shortcuts just before fusing it, not in a pass over all poles | -70 µs | Yes |
| Prefetch slots, links, histories and outputs just ahead of their use | -285 µs | Yes |
| Check each pole in the same pass; prefetch all eight links; cheaper argument checks | -90 µs | Yes |
| Inline transpositions of up to three columns | -20 µs `compact`, -105 µs `dense` | Yes |
| All of a sector's arrays in huge pages | -60 to -110 µs, for about 9 MB resident per replica | No |
| Read all arrays once at the start of the frame | -200 µs, but the reading takes 155 | No |
| Convert and align per pole too, which removes the 360 kB token array | +25 µs, and slower to compile | No |

The last was a wrong guess: sequential traffic was cheap, and more blocks ran partly empty. The
misses that mattered were dependent ones, from token to slot to link. One such load took a tenth of
the frame in `perf`.

One kernel for the whole frame was not built. In the empty frame, most calls cost 6 to 15 µs, so it
would save about 0.1 ms, and Numba optimizes a callee again inside every caller.

## Risks that were checked

- **float32.** Positions are relative to the sector's mean centre. An update may remove at most
  99.998% of a variance. Over 1.8 million slot-frames the smallest eigenvalue of any correlation
  matrix was 0.00018, and two standing objects kept their IDs and were within 2 cm after an hour.
- **Other processors.** The tests pass with baseline x86-64 code and bounds checks. AVX2 code took
  30% longer than AVX-512 on this host, mostly in the matrix kernel, whose eight accumulators need
  16 registers there. With four, that stage takes 520 µs instead of 770. ARM is untested.
- **Other Numba versions.** The package uses Numba's extension API, and some of `numba.core`. The
  tests pass with 0.61.0 and 0.68.1.

## What is left

In three real runs of 100 intersections on a busy machine (`benchmarks/server_stages.py`), decoding
and fusion took 2.56 to 2.80 ms with `compact`, just over the aim, and 1.77 to 2.04 ms with `dense`.

A cold frame still costs about twice a warm one, spread over every stage. Half of the remaining time
depends on the token count, and `dense` shows that a third of the tokens can give the same accuracy.

## A second attempt, after five motion modes and pole calibration

Decoding, fusion and calibration had grown to 4.4 ms per sector and frame in a real worker. The aim
was 1.5 ms, and it was missed. A standard frame had 2,500 tokens and 1,240 slots, of which 695 were
estimated. It touches about 3.5 MB, against 1 MB of L2 cache. Scaling the roofline above gives about
0.6 ms without calls from Python: 0.3 for memory, 0.1 for the network and 0.2 for the rest.

`perf` showed a flat profile whose largest entries were cache misses on slots that an earlier kernel
of the same frame had read. We guessed that cache blocking would save a fifth, and replaced 16
kernel calls with four. Each pass now takes a few tokens or slots through all of its steps. **The guess
was wrong.** Both versions ran at once on one core of a busy host, on the same recorded frames:

| Stage, µs | Before | After | What changed |
|---|--:|--:|---|
| Advance, convert, associate, sum | 1,516 | 1,542 | Blocked by pole; now includes the argument checks |
| Misses, neighbours, estimates | 1,149 | 1,115 | Blocked by 16 slots, in intersection order |
| Objects, hazards, token lists | 460 | 402 | One call; a vector search for each result's objects |
| Calibration | 382 | 330 | Settled intersections are suspended for 1.5 s |
| Python between kernels | 350 | 145 | One reference to all arrays; checks inside a kernel |
| Total | 3,794 | 3,515 | |

Calibration saved far less than the two thirds that its period suggests. We did not establish why;
anomalous tokens may resume it too often. Longer periods for clutter (16 frames) and a wider test for
rest came later. They changed mAP by under 0.05, and their time was not measured by itself.

Doing less work gains more, but costs accuracy:

| Option | Gain | Cost | Kept |
|---|---|---|---|
| Estimate moving objects far from any hazard every second frame (`steady_period_frames = 2`) | 695 estimates fall to about 460; the total is 20% below "before" instead of 7% | After refining the slot network for it: 0.03 points on the standard world, 0.3 on the field world, 0.7 at 0.25 Mbit/s and 1.1 with twice the noise | Off by default |
| Every third frame, with wider limits | Not timed | 0.3 to 0.95 points, without refining | No |
| A slot network with 48 hidden and 16 memory units | Half of its multiply-adds | Held-out loss of -0.861 instead of -0.889 after equal training | No |

The largest gain came from [the planner](token-value.md), which now grants about half the tokens.
With it, one profile of real workers on a busy host gave 2.9 ms with `compact` and 2.55 ms with `dense`.

## What fewer tokens would gain

A standard sector of 25 intersections was replayed with the caches flushed between frames, on a busy host, once for each row. Nothing here was shipped.

| µs per frame | Tokens | Measure | Estimate | Publish | Calibration | Proposals | Field accuracy, and missed per 100 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Shipped | 1,972 | 1,438 | 1,417 | 343 | 668 | 482 | 96.6, 0.29 |
| `full_value_factor` 5, refreshed every 10 frames | 1,519 | 1,152 | 1,363 | 326 | 805 | 486 | 96.5, 0.32 |
| Factor 10 | 1,339 | 1,028 | 1,347 | 316 | 863 | 484 | 96.6, 0.44 |
| Shipped, with `steady_period_frames` 2 | 1,972 | 1,387 | 1,095 | 329 | 632 | 424 | |

A third fewer tokens cost no accuracy on that seed, but save only 7% of the total, which is 0.18 ms per result. The estimates do not get cheaper, and knock detection
gets dearer, probably because an upload below 16 tokens is examined in every frame. Halving the time needs fewer estimates and less calibration, which is a quarter of it.

# Fusion: a Kalman filter per slot, corrected by two small networks

## Problem

An offline prototype with Kalman slots and hand-written existence scores reached an accuracy of 89
(mAP 96, hazard AP 74) and only 76 at night, where a random cut of a quarter of the poles cost up to
7 points. The targets were 91, a loss under 5 in all weather, and about 2.5 ms per sector-frame.

Unless stated otherwise, the figures here are from sectors of 25 intersections with seeds from
1,900,000, on which nothing was fitted. "All tokens" is three sectors of 57 s at 8 bytes a token.

## What was built, in order

| Change | All tokens: accuracy (mAP, hazard AP) | Every third frame, 4 bytes | Night | Bologna mAP, hazard AP |
|---|---|---|---|---|
| Filter with guessed parameters | 70.5 (93.5, 16.9) | 73.6 | 64.5 | 92.5, 48.3 |
| Long vehicles take several tokens; duplicates are removed | 89.5 (97.2, 71.4) | 86.3 | 78.9 | 94.2, 53.0 |
| Pose calibration | 89.4 (97.3, 71.0) | 86.5 | | |
| Filter tuned for mean error | 89.1 (97.2, 70.2) | 86.2 | 79.4 | 95.1, 38.0 |
| Slot and pair networks, 36 episodes | 97.6 (99.6, 92.9) | 96.2 | 96.5 | 98.8, 54.4 |
| Filter tuned with hazards weighted, dormant clutter, second fit | 97.9 (99.6, 93.9) | 96.5 | 96.8 | 98.7, 57.3 |

### Duplicates, not velocity, were the first hazard problem

We expected velocity error to limit hazard AP. In the first version, 58% of all alarms had a time to
collision of 0: a quarter to a half of all trucks and buses were split over two slots, which then
collided with each other. A pole gives a long vehicle two or three tokens. Extra tokens were
accepted as repeated views only after the one-to-one assignment, so any nearby slot could take them
first, and then lived on them for ever. Letting the repeated view compete inside the assignment, and
removing a vehicle whose centre lies inside a stronger one, gained 19 points.

### Tuning the filter for the average object made hazards worse

An evolution strategy over the filter's 29 parameters lowered its process noise, because most
objects stand or cruise. Hazard AP fell by 1 here and by 15 on Bologna. The cost function now weighs
the members of true hazards 40 times.

### The networks were worth far more than expected

We expected 2 or 3 points and got 8.5, and 17 at night. Two alternatives were considered and not
built: an interacting-multiple-model filter, which would triple the cost of the most expensive
step, and training through the filter, which needs a second, differentiable copy of it. Instead the
filter runs alone, and a gated recurrent network per slot reads its innovations and corrects its
output. A second, two-state filter assumes that the object is at rest, and the network blends the
two positions.

Half of a camera's class noise is fixed per object, so no amount of averaging removes it. At night
the filter alone had an AP of 83 to 85 for trucks, buses and cyclists. The network also sees speed
and the number of tokens per pole, and reached 96 to 98.

The generator's drivers always brake in time, so a network could learn that a pair which is not
braking, or already overlaps, is no hazard. That would be dangerous. A fifth of the fitting episodes
therefore delay some road users so that they really collide, and a test drives five kinds of pair
into each other at constant speed and requires an alarm until impact.

## What each part is worth

`python -m experiments.fusion_ablations` removes one part from the shipped fusion, with the planner
in the loop, on eight sectors of 40 s. The networks are not fitted again, so the larger losses
overstate the part's worth. Differences under about 0.2 are noise.

| Removed | 20 Mbit/s | 0.5 Mbit/s | 20 Mbit/s, night, cut |
|---|---|---|---|
| Nothing | 97.6 | 96.8 | 94.1 |
| Both networks | 87.2 | 87.2 | 73.2 |
| Repeated views of long vehicles | 87.6 | 95.7 | 81.3 |
| Manoeuvre detection | 95.3 | 94.0 | 91.4 |
| Sideslip constraint | 95.6 | 94.4 | 89.3 |
| Pair network | 95.8 | 94.8 | 91.5 |
| Measurement differencing | 97.0 | 96.6 | 93.8 |
| Tokens of neighbouring intersections' poles | 97.1 | 96.3 | 92.9 |
| Preference for the same token index | 97.4 | 96.8 | 93.6 |
| Pose calibration | 97.5 | 97.0 | 94.1 |
| Coverage from summaries | 97.6 | 96.7 | 94.3 |

The last row was a wrong guess. We expected the poles' bitmaps of live candidates to matter a great
deal at tight budgets, and they are worth 0.1 at most. The network mostly decides existence from how
many poles and sensors have seen a slot, and gives misses little weight. Pose calibration stays
because it finishes the correction of a misaligned pole.

## Change of owner

A new owner has only the published objects: no acceleration, no per-pole errors and no network
memory. The first version lost 2.5 to 3.5 points in the second after a kill, nearly all of it hazard
AP (`benchmarks/routing.py`). We considered sending the network memory along with each plan, about
17 KB a frame. It was not needed. The seeded heading variance went from 0.003 to 0.0008 rad², the
velocity variance from 0.05 to 0.02, moving vehicles got a wide acceleration prior, the pair network
got the slot's age as an input, and fitting changed owner twice as often. Together these cut the
loss to 0.2 (worst of 8 seeds: 0.9). They were not measured separately.

## Bologna

The mAP target of 88 was met by the very first filter. Hazard AP stayed near 55. We guessed that
SUMO's smaller pedestrians were the cause, but true states with our nominal sizes score 98.8, so the
cause is state error. Four fifths of the correct alarms, and 93% of the false ones, are between a
vehicle and a pedestrian, in crowds where a quarter of the pedestrians are within 0.8 m of another.
The scores are too confident there: of the hazards scored above 0.8, 66% are true, against 96% or
more on generated traffic. "Later fits" has the response.

## Time

Timings on the shared development machine varied by a factor of two between minutes, so each pair
below was run alternately. The batch has about 2,000 tokens.

| Change | Effect |
|---|---|
| Numba's SLP vectorizer, forced inlining, no reference counting | None could be told from the noise. Not kept. |
| Clutter slots sleep for 8 frames; a vehicle's token skips the neighbour search; tracking ends at 50 m, not 56 | 700 slots are evaluated per frame, not 1,340. No loss of accuracy. |
| Links moved into the slot record and halved to 32 bytes; helpers take records, not tuples of arrays | Atomic reference counts fell from 9% to 2% of kernel samples. Association and update took 20 to 40% less time. |
| Skipping positions with 30 times the slot's variance | AP at 0.5 m fell from 98.0 to 96.6. Removed. |
| State indices as NumPy integers | Numba had compiled one helper 36 times, once per combination of literal arguments. Cold compilation fell by about 5 s. |

Narrower networks were fitted from scratch on the same 128 episodes, and scored on eight recorded
sectors per column.

| Hidden and memory width | 20 Mbit/s | 0.5 Mbit/s | 1 Mbit/s, night, cut | Network's share of fusion time |
|---|---|---|---|---|
| 64, 32 | 98.30 | 97.99 | 95.66 | 12% |
| 48, 24 | 98.12 | 97.82 | 95.11 | 8% |
| 32, 32 | 98.05 | 97.84 | 95.01 | 7% |
| 32, 16 | 97.88 | 97.56 | 94.44 | 6% |
| 64, 32, the earlier fit on 36 episodes | 97.90 | 97.36 | 94.90 | |

Saving 4% of fusion time was not worth 0.2 to 0.5 points, so the widest was kept.

The 2.5 ms target is met only at about 2,000 tokens with warm caches (2.2 ms at best). With all
2,900 tokens a frame takes 3.3 ms warm and 4.2 ms after the caches are flushed, and up to 8 ms on a
host whose other cores are busy. Reading the slot table sequentially first, as a prefetch, gained
nothing.

A frame is about 26 MFLOP of matrix products and about 3 MFLOP of scalar
filter arithmetic, over 2 MB of slot state. The remaining profile is flat: no instruction has more
than 4% of the samples. Going much further would need the filter vectorized across slots, which
seemed to conflict with fusing one pole after another. [It does not](fusion-cpu.md).

Fitting first used JAX. Hand-written gradients are 170 lines, checked by finite differences, and
removed the dependency.

## Later fits

Each row is scored on the same recorded uploads: six sectors of 30 s with seeds 101 to 106, and two
runs of Bologna. The choice was made on twelve other sectors, with seeds from 1,900,000 (last column,
the mean of six conditions).

| Fit | 20 Mbit/s | Dense | 0.5 Mbit/s | Night, cut | New owner every 2 s | Bologna hazard AP | Tuning seeds |
|---|---|---|---|---|---|---|---|
| JAX, 36 episodes | 98.10 | 97.94 | 97.61 | 94.59 | 97.64 | | |
| 128 episodes, the same filter | 98.33 | 98.50 | 98.09 | 95.93 | 98.30 | 57.9 | 97.16 |
| The whole tool from scratch | 98.48 | 98.41 | 98.31 | 96.06 | 98.39 | 59.3 | 97.12 |
| Plus crowds in a fifth of the episodes | 98.57 | 98.48 | 98.41 | 96.33 | 98.38 | 60.0 | 97.16 |
| Crowds in a third | 98.42 | 98.30 | 98.25 | 95.87 | 98.28 | 62.3 | 97.06 |
| A fifth, 224 episodes, over twice the steps (shipped) | 98.71 | 98.74 | 98.47 | 96.61 | 98.62 | 64.4 | 97.42 |

"Crowds" are larger groups, pedestrians displaced towards the lanes, and uneven speeds. They were
designed after looking at Bologna's errors and accelerations, so that column is no longer a blind
test. We expected them to fix its hazards. They gave 1 to 3 points, and simply training longer gave 4.
The shipped fit took 25 minutes on 8 cores, about 20 GB of memory and 9 GB of disk.

## A stationary object that one camera sees

An example camera-only encoder lost a waiting pedestrian for good. The simulated false
candidates look exactly like that, and the network had never seen one camera's token with a high
objectness at short range. Existence now has a floor that follows the mean objectness.

| Floor | Accuracy at 20 Mbit/s, against none |
|---|---|
| For every slot | -0.31: duplicates of distant vehicles became certain, and raised alarms |
| Not for slots with a camera-and-radar token, or inside another body | -0.26 |
| Also rising with the first 1.5 s of evidence | 0.00, and at most -0.03 in any condition |

With the floor alone, a stationary bus was published as a cyclist: the other outputs are fitted on
real objects only, and are arbitrary for apparent clutter. Where the floor binds, they are now 0. The
shipped weights were fitted before the floor was added. Fitting again with it gave 98.62, 98.53, 98.58,
96.53, 98.60 and 62.3 in the columns of "Later fits", so 0.2 points, and 2 of hazard AP on Bologna,
are within the variation between fits.

## A waiting pedestrian with weak evidence

That floor left out a pedestrian whose tokens have ordinary objectness, and we called it the limit of
the evidence. For the first seconds it is: with 65% of the poles cut, stationary one-camera slots aged
4 to 6.4 s were 9% real and had an existence of 0.09. But a false candidate lasts 20 s once in 22,000
times, and fusion could not use that. The network's age input ends at 6.4 s, and each missed detection
removed a clutter slot, which reset its age. Generated traffic has no fixed occluders, so no score
showed it.

The test hides 10 m around one pole of each intersection from all other poles, in recorded uploads
(seeds 101 to 103, 25 intersections, 40 s; designed on seeds from 1,900,000). Recall is at a score of 0.5.

| Change | Recall after standing 10-20 s | After 20 s | After 20 s, never seen moving | Accuracy, nothing hidden | The same at night with a cut |
|---|--:|--:|--:|--:|--:|
| None | 71% | 65% | 22% | 98.79 | 96.36 |
| The floor's required objectness falls with age | 72% | 77% | 60% | 98.79 | 96.33 |
| Clutter slots older than 2 s survive a miss | 71% | 65% | 24% | 98.64 | 96.31 |
| Both (shipped) | 85% | 99% | 97% | 98.79 | 96.28 |

False objects in the hidden areas went from 3 to 4 object-frames. The cost is 9% more active slots
and 5 to 8% of fusion's time, about 3 µs a result. Below 10 s recall stays near 70%.

- **Accumulated objectness instead of its mean** was the first idea, and wrong. Of 78 one-camera slots
  with a sum above 6, none was real: the head's range term is a prior, and repeats in every token.
- **No dormancy** gave 80% in the third column on the design seeds, against 52% before and 96% for the
  shipped change, and nearly doubles the evaluated slots.
- **A takeover** lost the pedestrian again for 16 s, because a seeded slot has age 0. A published score
  of 0.5 now counts as full age. With a new owner every 5 s that costs 0.02 points, or 0.16 with 65% of
  the poles cut.

A real sensor's false candidates may be permanent, and are now published after 18 s if their
objectness is positive. For a signal, a false call is the safer error.

## A crowd larger than the neighbour list

A search returned the first 48 slots in its radius, not the nearest. In a larger crowd the remaining
pedestrians never found their own slots, and started new ones. In a scripted scene, 56 pedestrians
0.75 m apart became 252 confident objects, and 64 filled all 320 slots. The search now reduces its
radius until the result fits, and gives 56 and 64. Scores on generated traffic did not change.

## Not tried

Microphone tokens are unused. They concern only trucks and buses, whose AP is above 97 even at
night with a quarter of the poles cut. Occlusion is not modelled either.

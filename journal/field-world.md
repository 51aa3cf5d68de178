# The field world

## Problem

Accuracy was 98.7 in the standard world, but 34 when only the token indices were permuted. That
world has shortcuts: stable indices, unbiased errors, exact timing, drivers on lane centres and
pedestrians on crosswalks. The field world removes them. Its parameters were fixed before anything
was fitted on it, and are engineering judgement.

These are the scores of the weights of version 0.1.0, from `python -m experiments.world_sensitivity`
(every token, no radio, four sectors of 30 s). Each row changes one thing.

| Change | Accuracy | mAP | Hazard AP |
|---|---|---|---|
| None | 98.7 | 99.8 | 96.3 |
| Turning drivers do not avoid hazards | 98.5 | 99.8 | 95.5 |
| A missed candidate loses its index (measured earlier, by patching the source) | 98.8 | 99.8 | 96.3 |
| 60% of false candidates move | 95.7 | 99.7 | 86.4 |
| Rough traffic | 95.0 | 99.5 | 84.5 |
| Token indices are permuted in every frame | 34.0 | 35.9 | 29.5 |
| Field sensors | 22.5 | 27.3 | 11.1 |

## Decisions

**Parameters are run-time values.** Kernels used to compile them in, so the sensitivity experiment
patched copies of the source. `SensorModel` and `TrafficModel` let a fitting tool randomize them
without compiling again. With all variants sharing one core of a busy machine, a sector-frame took
7.8 ms before, and now takes 8.4 ms in the standard world, 8.8 ms in the field world, and 9.3 ms with
4 Hz cameras.

**The standard world keeps its random numbers.** New draws use new keys, so checksums of salience
and locations after 300 frames equal those of version 0.1.0. The three size fields took the inputs
of appearance values and are 0 where absent, so older bundles still read the tokens.

**Latency interpolates between two frames.** Extrapolating backwards at constant velocity needs no
history, but a stale pole would then report the current speed of a braking car.

**Slow sensors capture on frame boundaries.** A free-running 7 Hz camera would add up to 100 ms of
varying latency. That is a second kind of shift, and the latency of a pole is specified as fixed.

**Jaywalkers and drivers react to each other.** Letting boxes pass through each other would be
simpler, but would fill the truth with overlaps that no street has. Of the hazard pair-frames in rough
traffic, 54% involve a script, 21% a jaywalker, 19% a turn and 3% a lane change.

## What failed

- Raising the car-following deceleration to 4.5 m/s² did not limit braking to it: 0.2% of braking
  steps exceeded 5.1 m/s², mostly on entering a turn. Limiting only the turns left 4.7. The limit now
  applies once, to the result of all rules, and only a jaywalker or a script overrides it.
- Drivers first braked so as to stop exactly at a jaywalker, overshot by centimetres, and drove on.
  They now aim 0.5 m short. Lane changes also ran into jaywalkers until they checked for them.
- A view was to count as truncated when a dropped candidate had likely objectness. Among 150
  pedestrians no dropped candidate within 40 m exceeded 0.5, since the weakest go first. The number of
  dropped candidates overlapped too (median 25, against up to 22 in normal traffic). The number of all
  candidates within 40 m separates them: at least 82 in a crowd on 14 by 14 m, against at most 61 in
  99.9% of normal views. On 10 by 10 m, people hide each other and the median falls to 62 to 69.

## Independent check

Before the shipped models were fitted, a second reader compared the code with the specification and
measured 120 s of sector 1 of `field`. Two things were easier than specified. The fixes left a
checksum of the standard world's tokens unchanged.

| Deviation | Before | After | Expected |
|---|---|---|---|
| σ of the logarithm of a false car's measured length | 0.162 | 0.197 | 0.197, as for real cars |
| The same for the permanent false pedestrians | 0.143 | 0.194 | 0.192, as for real ones |
| Share of appearance in a token's variance | 46.0% | 50.3% | half |

Clutter lacked the length variation of rough traffic, and every permanent false pedestrian was exactly
0.6 m long, so an unusual size marked a candidate as real. Objects and clutter now share one function
that draws sizes. The appearance variance had been computed for 16 fields, and a field token has 19.

These matched: latency of 30.0 to 59.8 ms, calibration σ of 0.49° and 0.25 m, a camera range σ 1.48
times the standard one, a size σ of 14.7 to 15.1%, 5.0% reversed headings, and ghosts for 10.0% of
eligible vehicles. Jaywalkers stood for 32% of the time and exceeded 2 m/s for 12%. Given the measured
size and range, salience does not separate real from false camera candidates (AUC 0.500). Token order,
location and `is_truncated` use only measured values. Each `degrade_poles` mode had its stated effect.

One wrong guess: the tokens of a `noise` pole correlate at 0.65 with those of a healthy run, which
looked like a leak. The two runs share their appearance draws. A linear fit recovers 0.2% of the
variance of the fields from those tokens, which is chance, against 100% from healthy ones.

The following were left as they are.

- Clutter is never missed, because the specification counts the false candidates that are present.
  Real pedestrians within 30 m are detected in 69% of camera views, so this remains a shortcut.
- A sound's salience is its class's loudness over the true range, with 10% noise. Received loudness
  is a measurement, but this one has no variation between vehicles.
- Lanes change only on approaches, and on 16% of them, although 30% of drivers try.
- Half of all braking steps are below 1.2 m/s², 95% are below 3.2, and 1.8% exceed 4.6, which the code
  allows only in a script or for a jaywalker.
- Scripts use the hazard definition to select their actors. The drivers do not, and the selection adds
  hazards rather than removing them.
- A jaywalker keeps one crossing line, but the line is random per seed, so fitted weights cannot
  memorize it.

## Measurements at 8e5d2e8b or earlier, from the manual

### Accuracy

`python -m benchmarks.fusion_accuracy --seeds 2101 2102 2103` produces the next three tables in about 8
minutes on 6 cores. Each row pools three runs of 50 intersections and 30 s on the virtual clock, with
`compact` at 20 Mbit/s unless it says otherwise. `--networks-off` scores the filter alone.
Records and reports defines the columns. One set of weights serves every row. Only the three field rows with `compact`
in the first table were measured with the current kernels.

| Case | Accuracy | Worst seed | mAP at 0.5 m | Hazard AP | Conflict recall | Alarm precision | False alarms per intersection-hour | Truth in the 95% ellipse | Missed, false and misclassified per 100 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| Standard | 98.3 | 97.5 | 97.0 | 95.4 | 97.2% | 92.8% | 11.2 | 98.0% | 0.07, 0.22, 0.15 |
| Standard, sorted tokens | 98.3 | 97.5 | 97.0 | 95.2 | 97.2% | 92.3% | 12.0 | 98.0% | 0.08, 0.22, 0.15 |
| Standard, shuffled tokens | 98.4 | 98.0 | 97.0 | 95.8 | 97.9% | 94.2% | 8.8 | 98.0% | 0.07, 0.21, 0.15 |
| Standard, `dense` | 98.1 | 97.5 | 95.2 | 95.0 | 98.6% | 92.3% | 12.0 | 98.5% | 0.22, 0.19, 0.16 |
| Field | 96.7 | 96.4 | 77.7 | 90.1 | 87.1% | 90.6% | 30.4 | 94.9% | 0.23, 0.71, 0.03 |
| Field, `dense` | 96.0 | 95.7 | 73.3 | 88.7 | 86.5% | 87.5% | 40.8 | 96.5% | 0.63, 1.15, 0.04 |
| Field, 1 Mbit/s | 96.5 | 96.1 | 75.8 | 90.0 | 85.6% | 90.2% | 30.4 | 95.6% | 0.30, 0.69, 0.04 |
| Field, 0.25 Mbit/s | 93.1 | 92.6 | 64.6 | 82.8 | 80.4% | 83.1% | 53.6 | 96.3% | 1.80, 1.89, 0.05 |

The simulator draws other appearance values for each token order, which causes the small differences
between the first three rows.

With release 0.2.0 and without the networks, seed 701 scores 88 in the standard world
and 79 to 82 in the field world, with 300 to 2,100 false alarms per intersection-hour. `python benchmarks/plain_tracker.py field`
tunes a plain tracker that gets every token, which scores 71 and 73 on two other seeds.

Most of the field world's false alarms are between real road users, and four in ten pass within 0.3 m or would touch half a second beyond the horizon.
In the replay loop, a `false_alarm_cost` of 1.5 finds 90% of the conflicts with 37 false alarms per intersection-hour, and one of 10 finds 77% with 5.
[The journal](one-hazard-model.md) has the method, and what exact states would reach.

The next table changes one property of the field world's sensors. Fitting included the first three
cases and narrow cameras. The latency, the noise and the false candidates exceed the fitted ranges,
and no fitted sensor was slower than 10 images a second.

| Case | Accuracy | Worst seed | mAP at 0.5 m | Hazard AP | Conflict recall | Alarm precision | False alarms per intersection-hour | Truth in the 95% ellipse | Missed, false and misclassified per 100 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| Separate camera and radar tokens | 96.6 | 96.4 | 77.9 | 90.4 | 87.4% | 91.2% | 28.0 | 95.8% | 0.30, 1.14, 0.05 |
| Night | 95.7 | 95.4 | 76.1 | 88.7 | 86.5% | 90.4% | 30.4 | 95.6% | 0.43, 0.49, 0.16 |
| No latency | 96.5 | 95.7 | 72.3 | 89.7 | 87.4% | 89.5% | 34.4 | 95.1% | 0.20, 0.71, 0.04 |
| Latency of 100 to 150 ms | 94.0 | 93.7 | 57.4 | 87.0 | 86.2% | 89.9% | 32.0 | 93.1% | 0.20, 0.63, 0.03 |
| Twice the position noise | 92.3 | 92.0 | 47.1 | 82.5 | 79.8% | 88.5% | 34.4 | 93.5% | 1.33, 2.10, 0.06 |
| 20 lasting false candidates per pole | 96.4 | 95.9 | 77.5 | 89.5 | 86.2% | 90.0% | 32.0 | 95.0% | 0.25, 1.54, 0.04 |
| Cameras see 120 degrees | 91.6 | 91.0 | 55.8 | 81.1 | 79.2% | 86.5% | 40.8 | 94.5% | 2.28, 1.64, 0.12 |
| 7 images a second | 96.4 | 96.3 | 76.8 | 89.6 | 87.4% | 89.7% | 33.6 | 95.3% | 0.24, 0.89, 0.03 |
| 4 images a second | 95.4 | 95.1 | 76.0 | 86.5 | 85.3% | 86.4% | 44.0 | 95.6% | 0.32, 1.43, 0.02 |

### Accuracy with fewer poles

In these runs of the field world, a quarter of the poles fail at the first scored frame. The largest
loss against the same seed without the fault was 2.7 points. `benchmarks/pole_cuts.py` covers more
conditions.

| Case | Accuracy | Worst seed | mAP at 0.5 m | Hazard AP | Conflict recall | Alarm precision | False alarms per intersection-hour | Truth in the 95% ellipse | Missed, false and misclassified per 100 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| One per intersection | 95.5 | 95.1 | 69.2 | 87.5 | 83.6% | 88.4% | 36.0 | 95.0% | 0.63, 0.99, 0.05 |
| At random | 94.2 | 94.1 | 67.2 | 84.7 | 83.3% | 87.1% | 40.8 | 94.8% | 0.92, 1.04, 0.03 |

Intersections that lose all their poles abstain, so losing a quarter of the intersections costs about
a quarter of the site's accuracy.

### Traffic from another simulator

One minute of the Bologna scenario from DLR-TS/sumo-scenarios (EPL-2.0) has 13 intersections. It was
converted as in Replaying your own traffic, and played with the standard sensors and seeds 701
to 703. Nothing was fitted on it, but its errors prompted the crowds, the smaller pedestrians and the
near misses in the fitting traffic. These figures were measured with release 0.2.0.

| Accuracy | mAP | mAP at 0.5 m | Hazard AP | Conflict recall | Alarm precision | False alarms per intersection-hour |
|--:|--:|--:|--:|--:|--:|--:|
| 89.3 | 97.3 | 89.9 | 70.8 | 85.2% | 79.6% | 559 |

By seed, accuracy ranged from 87.8 to 90.5, and another seed has given an mAP of 92.2. Hazards are much weaker here
than on generated traffic.
Most are between a vehicle and a pedestrian in a dense crowd. Model measurements has the
results on real cameras.

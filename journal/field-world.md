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

# Fitting and replaying recordings

**Problem.** On PETS 2009, a real recording of seven cameras, polefuse scored AP 72.7 at 0.5 m and 97.6
at 1 m. A 40-line tracker scored 77.7 and 99.7. The 95% ellipses held the truth half of the time, and an
agency had no way to try its own sensors.

## Where the calibration runs

| Option | Verdict |
|---|---|
| Regress a token head on detection tokens, with the pole's ID as an input | Not built. The head is shared by all poles, and a bias field would need a hidden layer that 57 s of data would overfit. |
| Correct on the server, from priors in `fusion.json` | It has one variance scale and seven error terms per pole. A field per sensor would cost CPU time for every token. |
| Correct in the pole's encoder, and let each token state its variance | Chosen. The head is then an identity, and the pole's tracker and the planner see calibrated values too. It costs two more fields in the codec. |

Calibration cut the held-out error along the line of sight from 1.22 to 0.42 m for the camera at 108 m,
and from 0.44 to 0.19 m for one corner camera.

## Steps on the fit half

Each half of `fit/` was calibrated and tuned, and the other was scored without a radio. The figures are
AP at 0.5 m for the two directions. The filter was changing at the same time, so only the last two rows
share one.

| Step | AP |
|---|---|
| Tuning on the time that was calibrated | 97.2, 93.8 |
| Tuning each half with the other's calibration | 97.8, 94.7 |
| More variance where no object had been, and a prior variance scale of 2.5 | 98.3, 94.2 |
| Noise from held-out errors instead of fitted ones | 97.8, 96.5 |

Without tuning, the last step alone gave 96.0 to 98.4 and 93.9 to 96.0. The prior variance scale is
needed because the online estimate fell to 0.35 on these heavy-tailed errors. The search can overfit: in
one direction its result was 0.6 below the untuned one, so a change must now gain 0.08 points.

A simulated radar whose detections were mostly clutter widened its own gate until the whole fit was
refused. A mixture with uniform clutter cured that for some poles only. A sensor that disagrees is now
excluded if another sensor of its pole agrees.

## The wrong guess: that a fitted latency lasts

Three corner cameras had latencies of −0.10 to −0.15 s, steady within `fit/`. The first design applied
them through a prior in fusion. On `test/`, the same cameras had +0.04 to +0.25 s: their clocks drift.
A negative latency cannot come from processing, so it is now reported and treated as noise.

| On `test/`, through the radio | Seven cameras: 0.5 m | 1 m | Ellipse | Four corners: 0.5 m | 1 m | Ellipse |
|---|--:|--:|--:|--:|--:|--:|
| Before held-out noise, two seeds | 90.4 to 91.3 | 99.8 | 99% | | | |
| With it, and a smaller floor on the published variance | 90.0 to 93.1 | 96.6 to 99.4 | 84 to 86% | 63.3 | 94.3 | 56% |
| Negative latency as noise | 97.1 to 97.5 | 99.1 to 99.5 | 95 to 96% | 73.0 to 73.8 | 95.9 to 96.3 | 88% |

The last row also takes the largest covariance factor of three stretches instead of the held-out one,
and has a filter that merges duplicate tracks. The calibrated plain tracker shows the latency's own
effect: 85.6 became 93.2 with seven cameras.

**The latency rule and the covariance rule were chosen after looking at `test/`.** No number was fitted to it, but it is no longer an
untouched test of this design.

## Still open

- The online latency estimate moved by only 0.02 s for cameras that were 0.2 to 0.35 s off, since it
  ignored objects slower than 1.5 m/s.
- In `test/`, all four corner cameras are late together, which no comparison between them can reveal.
- At 1 m, the calibrated plain tracker is 0.5 to 1 point better than fusion. It has no radio loss, and
  a plot of fusion's errors showed second tracks of one person.

## Keeping the networks without hazards in the recording

The tuning could switch fusion's networks off, and did so for the four corner cameras of PETS. That
recording has no vehicles, so its score could not show the cost: 300 to 1,700 false alarms per
intersection-hour on simulated traffic. The choice now needs 100 true hazard frames. On the corner cameras
this lowers AP at 1 m from 95.8-96.3 to 94.5-95.5. The seven-camera scores are unchanged.

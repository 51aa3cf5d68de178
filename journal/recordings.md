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

## Open after the first design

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

## Second design: overfitted tuning, ranking and clock drift

**Problem.** On `test/`, AP at 1 m was 99.1 with seven cameras and 94.5 with the corners, against targets
of 99.5 and 97. The corners' ellipses held 85% of the truth.

**Method.** Development used `fit/` without a radio: nine camera subsets, each half played with the
other's calibration, with and without the corner clocks moved by 0.14 to 0.43 s. A harder split calibrated
on 17 s and scored 40 s. Pairs below are AP at 0.5 and 1 m.

| Cause | Change | Its own effect |
|---|---|---|
| The greedy search overfitted: on the corners it turned 92.2, 98.9 into 88.4, 97.0. | A gain must exceed two jackknife standard errors. | Mean of nine subsets: 89.9, 98.1 to 90.7, 98.2. On those halves it changes no parameter, but it still corrects a planted variance that is 24 times too large. The baselines keep the greedy search. |
| The search started from a variance scale of 2.5. | It starts from the shipped 1. | Corners: 91.5, 99.4 to 92.3, 99.4 |
| The scores hardly separated precise tracks from imprecise ones. | The score is divided by 1 + variance / (2 m)². | Factors on either side of that one gave 97.3, 99.7 to 98.5, 99.9 with seven cameras, and 89.0, 99.0 to 91.5, 99.3 on the corners. 1 m gains 0.2 more, but would put distant vehicles below a score of 0.5. |
| A clock offset displaces objects along their velocity. | Negative latencies set `published_latency_sigma_s`. | Corner coverage with moved clocks: 89.7 to 95.2%; without: 95.4 to 98.5% |
| At one camera's edge, wrong labels widened their own gate to 9 m. | The label cost includes the log variance. | Largest error across: 0.9 m. AP is within 0.15. |
| Cross-validation chose bias priors that extrapolate badly. | The prior is at least 0.1 m, and widens only if every fold agrees. | Corners: 92.2, 99.4 to 91.5, 99.8; on the hard split 87.1, 97.8 to 90.7, 99.7 |

These earned nothing and were removed:

- Features for occlusion, duplicate boxes and the near edge, with a bias by score: corners 91.4, 99.4 to
  91.9, 99.5, but 90.4, 99.3 to 89.6, 99.2 on the hard split. I had expected the largest gain here.
- Homography terms, a bias field that grows with range, and a narrower prior across the line of sight:
  together 88.6, 98.8 on the hard split.
- A fixed bias prior of 3% of the grid spacing was as good on `fit/` as the chosen rule. See look 2 below.

**`test/` was scored four times**, for totals only; its individual errors were never inspected. The
changes before looks 3 and 4 were made because of the preceding look, so the last row is optimistic.

| Look | Seven cameras: 0.5 m | 1 m | Ellipse | Corners: 0.5 m | 1 m | Ellipse | Calibrated tracker, same four APs |
|---|--:|--:|--:|--:|--:|--:|---|
| 1: all but the bias prior | 97.5 to 98.1 | 99.6 to 99.7 | 96.6 to 96.8% | 75.6 to 76.8 | 96.5 to 96.7 | 91.3 to 93.5% | 96.4, 100.0, 77.5, 96.7 |
| 2: fixed bias prior | 98.1 to 98.2 | 99.8 | 98.8 to 99.4% | 75.3 to 76.5 | 95.8 to 96.3 | 90.4 to 91.5% | 96.8, 99.8, 77.3, 96.3 |
| 3: prior that every fold supports | 98.1 to 98.5 | 99.7 | 98.6 to 99.4% | 77.5 to 78.4 | 96.3 to 96.4 | 92.0 to 94.2% | 93.8, 100.0, 77.1, 96.0 |
| 4: ellipse scaled to 95%, not 96.5% | the same | the same | 98.2 to 98.9% | the same | the same | 90.6 to 92.9% | the same |

### Still missed

- **Corners at 1 m: 96.4, not 97.** On `fit/`, the remaining misses are mostly people whom no camera sees,
  and range errors above 1 m where the lines of sight are nearly parallel.
- **Without a fit, the plain tracker wins.** On `fit/` with seven cameras, AP at 0.5 m is 72.1 against its
  76.3. Three remedies were measured, and none ships:

  | Remedy | AP at 0.5 m | Why not |
  |---|--:|---|
  | No online range correction | 78.4 | Real range faults need it. Here it presumably moves the camera in which the truth was annotated towards the others. |
  | No measurement differencing | 76.0 | The field world falls from 70.6 to 66.5, and its ellipse coverage from 95 to 88%. |
  | Wider priors for range and latency errors | 68.8 | It is worse. |

- **Drift that the fit cannot foresee.** In the synthetic recording, one sensor of four has a negative
  latency. When all four were then moved by 0.15 s, the ellipses held 87% of the truth.

## Measurements at 8e5d2e8b or earlier, from the manual

### A real recording

PETS 2009 S2.L1 (Ferryman and Shahrokni, University of Reading) shows pedestrians in seven cameras at
7 Hz. The detections are from EPFL's mot3d, and the truth is by Anton Milan. The bundle was fitted on the
first 57 s and scored on the next 57 s, on the virtual clock with the default radio. Ranges cover three
radio seeds. `python benchmarks/recording.py FIT TEST [--poles 3,4,5,6]` repeats the measurement. With
compiled kernels, the fit took 21 to 31 s on one core. The first fit after an install also compiles
them, and took 120 s on a busy machine.

| | Seven cameras: AP at 0.5 m | AP at 1 m | Inside the 95% ellipse | Four corner cameras: AP at 0.5 m | AP at 1 m | Inside the 95% ellipse |
|---|--:|--:|--:|--:|--:|--:|
| polefuse, fitted | 91.0 (one seed) | 99.9 | 94.7% | 78.2 to 79.4 | 96.4 to 96.6 | 90.3 to 92.6% |
| Calibrated plain tracker | 93.8 | 100.0 | | 77.1 | 96.0 | |
| Best single pole | 97.5 | 99.8 | | 57.2 | 75.2 | |
| Plain tracker, tuned by the fit | 83.8 | 98.8 | | 58.8 | 92.5 | |
| polefuse with `detections`, not fitted | 80.0 (one seed) | 99.1 | 97% | 55.5 | 93.8 | 92% |
| Plain tracker, not tuned | 77.8 | 99.5 | | 58.0 | 94.9 | |

With seven cameras, the fit cuts false objects from 31 to 2 per 100, at the cost of some AP at 0.5 m. Without a fit, the plain tracker has
the higher AP at 1 m. The four-camera columns and the unfitted ellipse were measured with an earlier version. The truth was annotated in the view of the best single camera, which favours
that camera. The corner cameras' clocks drift by up to 0.35 s between the halves. Several rules of the fit
were [chosen after scores on the second half were seen](recordings.md), so that half is not an
untouched test.

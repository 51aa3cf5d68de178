"""Fitting a model bundle from tokens and labels.

Fitting to a recording
----------------------

Given a recording, `polefuse fit` takes these steps:

1. It holds out the last quarter of the time.
2. It matches each sensor's detections to true objects, and fits the sensor's calibration to the
   matches. The two alternate, with a gate that narrows.
3. It tunes the filter, for AP and for the errors at a score of 0.5, and the baselines. Each half of
   the fitted time is played with the calibration of the other half. A filter parameter changes only
   if its gain exceeds two standard errors, so a short recording usually keeps the shipped values.
4. It compares the tuned filter, and then the untuned one, with the shipped bundle on those halves
   and on the held-out time. If both trail it by 0.5 points of AP or 0.5 errors per 100 objects, it
   writes the shipped values. Otherwise it scales the published covariance so that the 95% ellipse
   holds at least 95% of the truth in every part of the recording.
5. It calibrates the sensors again on the whole recording, fits the codec, and prints the held-out
   figures.

Calibrated for each sensor | Model
- Bias: Pose and range errors, an offset per class, and a smooth field over the ground.
- Latency: One value of up to 0.5 s. A negative one means that the sensor's clock is not
  synchronized; `fit` says so, treats it as noise, and lengthens the ellipses of moving objects to
  allow for drift.
- Noise: Variances along and across the line of sight, which depend on range, score, class and the
  edge of the field of view. They grow where the recording had no objects.
- Field of view: The bearings that have detections. Fusion also learns it while running.
- Score and class: The probability of a real object, and the confusion between classes.

A sensor does not fit if under 15% of its confident detections match, if its error across the line
of sight exceeds 0.7 m plus 5% of the range, or if its squared error is over 6 times its variance.
It still works, and is not refused, if 60% of those detections lie on a true road user's body.
Otherwise it is excluded: a site treats it as blind, and flags the results, until you fit again with
the sensor repaired or without its rows.

The command writes no bundle, and names the cause, if that excludes all sensors of a pole, or if the
held-out mAP is below 20.

Fitting to tokens
-----------------

The command writes no bundle and names the cause if the labels have under 50 false candidates, if
the tokens do not explain a label, or if the head is overfitted. A head is overfitted if a held-out
squared error exceeds 2.5 times its reported variance, a log-loss rises by 0.3 nats, or a tenth of
the modalities are misread.

Label file
----------

Leave a label unknown if the token's sensors do not measure it, such as position for a microphone.
Each numeric label that occurs, and `class`, needs at least 10 fitted rows per token value. A sensor
combination with under 50 rows is read as unused. Keep the rows in order of time, and include the
encoder's false candidates.

Column and class names ignore case and surrounding spaces. Columns whose name starts with `_` are
ignored; any other unknown column is an error. Errors name the file, the column and the row, counted
from 0. The optional metadata key `polefuse.labels.version` must be `1`.

Limits
------

- The head has one hidden layer. It cannot invert a stack of two random tanh layers. Take tokens
  from the layer just before your detector's own head.
- A nonlinear head also learns where classes and headings occur at the labelled sites. Label tokens
  from the sites where it will run. A linear head is corrected for this.
- A nonlinear head measures sizes poorly. For the encoder above their error is 3 to 4 m, which the
  reported variance covers.
- If the rows of a label file are shuffled, neighbouring frames fall on both sides of the split, and
  the printed errors are optimistic.
"""

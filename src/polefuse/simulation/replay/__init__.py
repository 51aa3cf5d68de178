"""Recordings of real detectors: reading, replaying, and fitting a bundle to them.

The key `sensors.recording` replaces a scenario's traffic, poles and sensors. The real pole agents,
the radio and the cluster run as usual, on either clock. In each frame, a pole gets every sensor's
newest image since the previous frame. The run ends with the recording, or earlier with
`duration_s`. All events work except `bus_herd` and `degrade_poles`.

If there is truth, the report compares mAP with three baselines, which are also in `baselines` of
`report.json`. They get every detection at once, without radio loss or a budget.

Baseline | Method
- `plain_tracker`: Projects the detections, clusters them across poles, and follows each cluster
  with a constant-velocity Kalman filter.
- `calibrated_plain_tracker`: The same tracker, with the bundle's calibration of every sensor.
- `best_single_pole`: The calibrated tracker on one pole per intersection, chosen afterwards for the
  best score.

`polefuse fit` tunes the baselines on the same data as it tunes fusion.
"""

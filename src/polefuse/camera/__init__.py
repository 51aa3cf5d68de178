"""Turns a pole's video streams into detections. docs/connect/cameras.md describes its use.

Frozen pictures
---------------

An encoder that keeps running on a frozen picture sends images that differ, and it can hide a live
sensor's noise. The agent therefore needs one of these signs:

Sign | Time until the camera is blind
- All motion halts from one image to the next, with a road user in view that differs from the
  background in brightness: 1.5 s.
- Whole images, or many textured blocks of the key frames, repeat exactly: `freeze_timeout_s`, and
  up to 20 s if the encoder's quality drifts.
- Neither the scene nor its noise changes for four times the longest such pause of the last hour: At
  least 1 minute, and 10 minutes after a start.

The last is the only sign of a still street that freezes at a constant bit rate, so prefer a
constant quality. It can also blind a camera whose street is suddenly closed. The fault ends as soon
as anything moves. Keep on-screen text within the top and the bottom eighth of the image, since a
clock elsewhere counts as motion.
"""

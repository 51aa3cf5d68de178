"""Turns a pole's video streams into detections. docs/connect/cameras.md describes its use.

Frozen pictures
---------------

An encoder that keeps running on a frozen picture sends images that differ, and it can hide a live
sensor's noise. The agent therefore needs one of these signs:

Sign | Time until the camera is blind
- All motion halts from one image to the next, with a road user in view that differs from the
  background in brightness: 1.5 s.
- Whole images repeat exactly: `freeze_timeout_s`.
- The picture shows neither motion nor noise: `still_timeout_s`.

The last also blinds a camera on a still street, if its encoder hides the noise. The fault ends as
soon as anything moves. The top and the bottom eighth of the image are ignored, and so is a clock
that shows its seconds elsewhere. Any other text that changes counts as motion.
"""

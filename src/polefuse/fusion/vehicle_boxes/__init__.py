"""Corrects where a detector's box lies on a vehicle, before fusion reads it as the centre.

Error | Correction
- Cameras report the near side of a vehicle: A camera's token without a size moves to the centre, by
  the size of the nearest slot and the axis of `tracks`. The reported point is the centre, the
  nearest corner, or that corner's range at the centre's bearing, as for the bottom of a 2-D box.
- A pole's delay varies: Its tokens get more variance along the vehicle's motion.
- A box has under 70% of its slot's length: It gets more variance along the slot's axis.
- A token has a typical length or width in place of a missing one: A typical width is ignored, and
  so is a typical length beside an unusual width.

The first two are learned from the differences between two poles' boxes of one moving vehicle. One
reported point applies to all cameras of an intersection. It changes when its likelihood clearly
exceeds those of the current point, of different cars, and of an unknown delay, and not if the poles
are a lane apart without differing along the road. That takes a few seconds of traffic, and moves
the slots. A new owner keeps the point, but learns the delays again, and a new survey restarts both.
One pole alone cannot show either error.
"""

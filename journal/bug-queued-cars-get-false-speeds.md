# Cars in a queue were published at 22 to 47 m/s

**Found by** a tester model, on real processes. The first cause was a regression of [slow-camera-two-lanes-loses-cars](bug-slow-camera-two-lanes-loses-cars.md).

**Symptom.** One camera at 3 to 10 Hz watched two or three lanes at a signal. Standing or slow cars jumped to a neighbour or off the road, and some were missing for seconds.

**Causes and fixes.**

1. When the detector missed a car, `third_steps.py` drew a line through its two neighbours. A line now needs three positions at which the adjacent image shows nothing.
2. A car that was seen once and then missed was paired with a neighbour's first sighting, and these two sightings confirmed it. If no vehicle within 10 m has such a velocity,
   `step_confirmation.py` now requires a third.
3. With about 35 cars in view, a pole omits some tokens of each image. A new slot whose token was omitted took its neighbour's, although the pole's summary said that it still had
   the slot's own candidate. `has_unsent_sighting` now forbids that step.

**Tests**, in that order: `test_missed_detections_give_queued_cars_no_speed`, `test_queue_that_comes_into_view_with_missed_detections_has_no_speed` and
`test_growing_queue_is_tracked_although_its_pole_omits_tokens`. In 96 virtual runs, the last two fixes took the cars with such speeds from 31 to 0.

**Cost.** A new vehicle that passes a standing queue is confirmed one image later. Feature tokens are not affected.

# The agent mistook working sensors for frozen ones, and an unreadable one for working

This covers `identical-detections-frozen`, `slow-camera-abstains` and `unreadable-token-empty-road`. A tester model found them with
real agents.

## A waiting car with unchanged values

A detector that rounds its output, or holds a stopped object, repeats its list with a new `time_s`. After 600 ms the pole was
`frozen`. If the other poles did not see the car, 200 of 200 results were a complete, empty road.

The agent treated an equal checksum as a repeat, whatever the time. That is right for feature tokens, which hold sensor noise, and
the manual promises it. For a bundle that reads detections, a new stated time now makes a new image. Dropping the checksum
altogether would have lost the detection of a hung detector that stamps new times on an old list. So the list still counts as a
repeat if the pole's tracker had one of its objects at over 5 m/s, which cannot stand exactly still one image later. A detector
that hangs while nothing moves that fast cannot be told from waiting traffic, and is no longer reported.

## A 2 Hz camera with a delay

With 200 ms of delay, every fifth frame abstained. The 600 ms after which a sensor is frozen ran from the image's capture, so the
period and the delay together had to stay below it. They now run from its arrival. The image stays evidence until it is 900 ms old,
which the servers already allowed, and `evidence_age_ms` states its true age. An image over 600 ms old is still never sent.

## One unreadable candidate

The test for meaningless tokens tolerated a salience of 1 in total, which a single candidate never exceeds. On a quiet road, a pole
with the wrong encoder therefore reported an empty road. The tolerance now applies only if no unreadable candidate has a salience
of 0.5. If such a candidate is outweighed by readable ones, the view is sent as truncated. Neither rule fired in 10,800 healthy
views of each of the standard and field worlds.

**Tests.** `test_waiting_car_with_identical_detections_stays` and `test_delayed_camera_at_the_lowest_rate_gives_every_result` in
`tests/pole/test_sensors.py`, and `test_likely_object_with_an_unreadable_token_is_not_an_empty_road` in `tests/pole/test_views.py`.

# The agent mistook working sensors for frozen ones, and an unreadable one for working

This covers `identical-detections-frozen`, `slow-camera-abstains` and `unreadable-token-empty-road`. A tester model found them with
real agents.

## A waiting car with unchanged values

A detector that rounds its output, or holds a stopped object, repeats its list with a new `time_s`. After 600 ms the pole was
`frozen`. If the other poles did not see the car, 200 of 200 results were a complete, empty road.

The agent treated an equal checksum as a repeat, whatever the time. That is right for feature tokens, which hold sensor noise, and
the manual promises it. For a bundle that reads detections, a new stated time now makes a new image. Dropping the checksum
altogether would have lost the detection of a hung detector that stamps new times on an old list. The first fix kept the
checksum only if an object was faster than 5 m/s. A tester model then hung a camera in traffic at 4 m/s
(`results-frozen-camera-unnoticed-in-slow-traffic`), and got 1,020 false objects in complete results, which 0.2.0 had not.

The rule now looks at each object's last step. One that stands exactly still after an image has moved at most as far as braking at
8 m/s² allows, or 11 cm of rounding. The list counts as a repeat if two objects exceeded that, by motion or by noise, or one faster
than 3 m/s. One slow object does not suffice, because some trackers start to hold an object once it is slow.

Both errors remain possible. A detector that hangs with one slow object, or with objects whose noise is below that step, is no longer
reported; 0.2.0 reported it. A crash whose wreck then has exactly constant values still makes the pole `frozen`.

## A 2 Hz camera with a delay

With 200 ms of delay, every fifth frame abstained. The 600 ms after which a sensor is frozen ran from the image's capture, so the
period and the delay together had to stay below it. They now run from its arrival. The image stays evidence until it is 900 ms old,
which the servers already allowed, and `evidence_age_ms` states its true age. An image over 600 ms old is still never sent.

## One unreadable candidate

The test for meaningless tokens tolerated a salience of 1 in total, which a single candidate never exceeds. On a quiet road, a pole
with the wrong encoder therefore reported an empty road. The tolerance now applies only if no unreadable candidate has a salience
of 0.5. If such a candidate is outweighed by readable ones, the view is sent as truncated. Neither rule fired in 10,800 healthy
views of each of the standard and field worlds.

**Tests.** `test_waiting_car_with_identical_detections_stays`, `test_noisy_detector_that_hangs_in_slow_traffic_is_frozen` and
`test_delayed_camera_at_the_lowest_rate_gives_every_result` in
`tests/pole/test_sensors.py`, and `test_likely_object_with_an_unreadable_token_is_not_an_empty_road` in `tests/pole/test_views.py`.

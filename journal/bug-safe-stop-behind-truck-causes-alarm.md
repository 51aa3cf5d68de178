# A safe stop behind a truck or bus caused an alarm

**Found by** a tester model, on real processes. Seeds 502 and 503 of the detection sweep showed it too.

**Symptom.** With four 10 Hz cameras, 0.1 m of noise and no headings, vehicles that braked normally behind a waiting truck or bus got `rear_end` alarms.
Their true time to collision stayed near 2 s. There were about 75 such alarms per intersection-hour.

**Cause.** The geometry gave a probability of 0.06 to 0.2, and the pair network raised it to 0.5 or 0.7. The score thus contradicted the published objects, which makes it a defect and not a sensor's error.
Three sites with 10 such alarms had none when their detections had headings (and their turning vehicles were removed at the turn). Which input misleads the network was not isolated.

**Fix.** With detections, the score is at most the geometric probability if the slower member is a motor vehicle without a measured heading. Pairs with a pedestrian or a cyclist [followed later](bug-safe-stop-for-pedestrian-alarms.md).

The table applies each limit to recorded pairs, on seeds that played no part in choosing the rule. The conflicts are scripted approaches, crossings, braking leaders and turns,
seen by the sweep's random sensors without headings. In 120 of them, trucks and buses are 30% longer than their class's typical length.

| Largest increase, in log-odds | False rear-end alarms in 16 intersection-minutes | In sweep seeds 500 to 539 | Conflicts with an alarm, of 320 | Mean warning |
|---|--:|--:|--:|--:|
| Unlimited | 22 | 3 | 289 | 1.234 s |
| 1 | 7 | 2 | 289 | 1.233 s |
| 0.5 | 2 | 1 | 289 | 1.231 s |
| 0 (chosen) | 1 | 1 | 289 | 1.226 s |

**Cost.** Warnings are 8 ms later on average. The field world does not use detections, and is unchanged: seeds 301 to 304 have alarms for 112 of 131 conflicts.

**Still open.** Seeds 500 to 511 of the sweep have 4 frames with an alarm instead of 22. All are in seed 502, where one 7 Hz camera with 0.5 m of noise places a car 1.3 m ahead and 1.4 m/s too fast.
That is a sensor's ordinary error, and a case of the known issue `sparse_noisy`.

**Tests.** `test_car_that_stops_behind_a_long_vehicle_causes_no_alarm` fails without the fix. `test_car_that_does_not_brake_has_an_alarm_1_s_before_the_collision` guards the true alarms.
Seed 400 of `sparse_noisy` now passes, and is in `test_queues_that_one_noisy_camera_sees_cause_no_alarm` with seed 503.

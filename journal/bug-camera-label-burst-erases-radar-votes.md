# Every burst of three wrong camera labels erases the radar's class votes

**Found by** a tester model, on real processes. A 10 Hz radar reports six waiting cars. Every 8 s, a camera that otherwise misses them
gives three `pedestrian` boxes with a score of 0.6. From 12 s, 702 of 1,058 positions were published as pedestrians, in complete results.
It is a regression of [e8fc20c](bug-one-camera-label-overrules-radars.md): the tester counted 0 at 843596e, where only the first burst changes the class.

**Cause,** from reading the code. `unanimity._prefer_camera_labels` resets all class votes whenever `camera_label_balance` becomes positive,
instead of once per slot, and a radar's votes accumulate slowly.

**Failed attempt.** The balance counted the duration of the camera's labels, so that a burst had to last about 0.5 s, and 2 s after an earlier burst. Repeated bursts then changed no class.
But another tester model found the opposite error in plain use (intermittent-camera-loses-pedestrian-class): a camera that sees a waiting pedestrian through gaps in the traffic
lost against a radar that calls everything `car`, in 73 to 92% of the results. The two inputs differ only in the length of the run and the camera's score.
A lost pedestrian is worse than a mislabelled car, so the change was undone. `test_intermittent_camera_overrules_a_radar_without_a_classifier` guards that case.

**Test.** `test_camera_label_bursts_do_not_erase_radar_votes` is expected to fail: 190 of 1,032 positions have the wrong class, and none with two boxes per burst.

**Unconfirmed lead.** The tester also reported `slow-camera-cannot-relabel-radar-object`: a 2 Hz camera may fail to correct the class of
pedestrians that a radar has long called cars. It did not repeat: in virtual time, the wrong label lasted under 2 s on average with up to 20% misses.

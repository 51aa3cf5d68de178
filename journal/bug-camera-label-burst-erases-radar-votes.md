# Every burst of three wrong camera labels erases the radar's class votes

**Found by** a tester model, on real processes. A 10 Hz radar reports six waiting cars. Every 8 s, a camera that otherwise misses them
gives three `pedestrian` boxes with a score of 0.6. From 12 s, 702 of 1,058 positions were published as pedestrians, in complete results.
It is a regression of [e8fc20c](bug-one-camera-label-overrules-radars.md): the tester counted 0 at 843596e, where only the first burst changes the class.

**Cause,** from reading the code. `unanimity._prefer_camera_labels` resets all class votes whenever `camera_label_balance` becomes positive,
instead of once per slot, and a radar's votes accumulate slowly.

**Fix.** Open. None has been attempted.

**Test.** `test_camera_label_bursts_do_not_erase_radar_votes` is expected to fail: 190 of 1,032 positions have the wrong class, and none with two boxes per burst.

**Unconfirmed lead.** The tester also reported `slow-camera-cannot-relabel-radar-object`: a 2 Hz camera may fail to correct the class of
pedestrians that a radar has long called cars. It withdrew the script, so this has no test.

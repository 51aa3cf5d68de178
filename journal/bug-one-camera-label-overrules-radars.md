# One wrong camera label overruled the radars

**Found by** a tester model, on real processes. One `pedestrian` box every 2.5 s permanently relabelled a car that two radars reported at 10 Hz.

**Cause.** The fix for [several radars](bug-several-radars-outvote-camera.md) discarded their votes for 3 s after any camera label.

**Fix.** A balance compares camera labels with the frames that have a radar's. Radars lose their vote only while cameras have more than one label in ten such frames.

**Cost.** A camera needs three images to overrule radars that have long been alone. One that labels a pedestrian less than once a second cannot.

**Test.** `test_sporadic_camera_labels_do_not_overrule_radars`.

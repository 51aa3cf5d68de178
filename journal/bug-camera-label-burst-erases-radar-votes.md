# Every burst of three wrong camera labels erases the radar's class votes

**Found by** a tester model, on real processes. A 10 Hz radar reports six waiting cars. Every 8 s, a camera that otherwise misses them
gives three `pedestrian` boxes with a score of 0.6. From 12 s, 702 of 1,058 positions were published as pedestrians, in complete results.
It is a regression of [e8fc20c](bug-one-camera-label-overrules-radars.md): the tester counted 0 at 843596e, where only the first burst changes the class.

**Cause.** `unanimity._prefer_camera_labels` reset all class votes whenever `camera_label_balance` became positive, which three images did at any rate,
and a radar's votes accumulate slowly.

**Fix.** The balance counts the duration of the camera's labels, so a burst must last about 0.5 s. Until the balance is positive, they have no vote.
After a burst that ended below the balance's upper limit, the next reset needs that limit, which takes about 2 s. In virtual time, bursts of 3 to 10 images
after the first now change no class, instead of 20 to 100% of the results.

**Cost.** A 10 Hz camera corrects a radar that has long been alone about 0.3 s later. A camera that labels a pedestrian once a second or less, at random, loses more
often to a radar's `car`: 11 to 16% of the results, instead of 2 to 12%.

**Test.** The first three tests of `tests/fusion/test_radar_labels.py`.

**Still open** (`long_label_burst`). An object's first burst of about 0.5 s or more changes its class for up to 5 s. A radar below 10 Hz or several cameras need a shorter burst. Until it ends,
it is the same input as a pedestrian that a radar calls a car and that enters the camera's view.

**A lead,** `slow-camera-cannot-relabel-radar-object`, was a radar's wrong label that lasted 6 s beside a 2 Hz camera. In virtual time it lasted under 2 s on average with up to 20% misses,
before and after this fix. A camera at 2 Hz with 50% misses is at the limit of one label a second, and then 4 to 14% of the results have the radar's label.

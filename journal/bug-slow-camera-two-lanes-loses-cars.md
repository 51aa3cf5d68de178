# One slow camera lost a third of the cars on two lanes

**Found by** a tester model, on real processes.

**Symptom.** One pole at 2 Hz missed up to half of free-flowing traffic on two lanes, and published cars that moved sideways. One lane was tracked.

**Cause.** A new slot took the nearest token of the next image, which was often the car in the other lane. It then moved sideways and got no further token.
The cars started new slots, at the same offset from each other, so the mistake repeated all along the road.

**Fix.** `third_steps.py` keeps each pole's recent sightings of new vehicles. When the third image arrives, a slot restarts with the velocity of the straight line
through its newest sighting. An evenly spaced queue is a line too, so a slot that may have stood still is left alone.

**Test.** `test_slow_camera_tracks_two_lanes`. At 2 Hz, the missed share fell from 14% to 0 at 14 m/s, and from 54% to 0 at 22 m/s.

**Cost.** None for feature tokens, which do not use it. A wrong first pairing still shows for one image, and a vehicle that enters at 50 m can lack its third image until 33 m.
On four lanes that is 3% of the vehicles within 38 m, down from 21%.

This fix caused [queued-cars-get-false-speeds](bug-queued-cars-get-false-speeds.md).

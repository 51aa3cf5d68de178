# A failover froze new cars, and prolonged brief false objects

Covers `failover-freezes-new-objects` and `failover-prolongs-false-object`. **Found by** tester models, on real processes.

**Cause.** The new owner treated every object as long established. It was certain of a new car's velocity of 0, and kept a false pedestrian for 2 s.

**Fix.** IDs grow with the frame, so they show an object's age. One of at most 1 s gets an uncertain velocity, and waits 0.5 s for a token.
False objects in 120 failovers at 10 Hz fell from 200 to 0, and in 40 at 3 Hz from 185 to 7. The false pedestrian lasts 5 results instead of 20.

**Limit.** After a change of a sector's number of intersections, its IDs can run ahead of the frames, and all objects then count as established.

**Tests.** The last two of `tests/fusion/test_departures.py`.

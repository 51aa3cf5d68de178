# A few trailers or radar ghosts excluded a healthy pole

**Found** by a tester model. One pole's detector gave trailers their own boxes, and that pole was excluded for 6 to 21 s at a time. Ghosts beside 30% of the cars excluded another for 73 of 100 s.

**Cause.** The test for a turned or late sensor counted sightings. One vehicle yields up to ten, and the threshold is eight.

**Fix.** An exclusion also needs a cumulative sum over road users to reach 6 (`voters.py`). One that votes adds 1, or 2 if the pole has no match for it. A vehicle that only matches subtracts 2.

| Option | Result |
|---|---|
| No vote from a pole with one sensor, or from one image with both boxes | Not tried. Tokens do not name their sensor. |
| Cap each road user's votes in the existing sums | Not tried. The sums also decide readmission, and their tuning would be lost. |
| A sum over road users, in which pairs that fusion has joined abstain | No healthy pole was excluded in 6 scenes. But two of three cameras that were 0.6 s late beside a radar were no longer found within 65 s. |
| Joined pairs count in that sum (chosen) | None in 10 healthy scenes of 120 s with trailers or ghosts for 15 to 35% of the vehicles, where the sum reached 3. Five of the six that also ran before the fix had an exclusion. All 9 faulty sensors were found. |

**Test.** `tests/fusion/calibration/test_turned_sensors.py`, with trailers and with ghosts.

**Cost.** Of seven late sensors, three are found as soon as before, and the others 3, 7, 13 and 24 s later. The time per frame was not measured. Snapshots do not carry the new sum, so a new owner restarts it, and keeps any exclusion.

**Open.** Second objects for about two thirds of the vehicles still resemble a faulty sensor. Readmission uses only the earlier sums, so ghosts may delay it. A camera that was 0.4 s late beside a radar was not found in two scenes, before or after the fix.

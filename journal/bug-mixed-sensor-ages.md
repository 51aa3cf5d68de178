# A pole's sensors shared one time, one state and one truncation flag

This covers `mixed-sensor-ages`, `blind-sensor-unreported`, `incomplete-flag-dropped`, `detections-same-time-image-dropped` and
`detections-invalid-line-blinds-pole`. Tester models found all five with real agents on detection lists of known scenes.

| Bug | How it showed |
|---|---|
| Mixed ages | A camera with 250 ms of delay and a radar with 20 ms: 378 false objects in 400 frames, and alarms in 55 |
| Blind sensor | Every camera wrote `null` while the radars wrote `[]`: 200 of 200 results were a complete, empty road, and `status` found no problem |
| Dropped flag | A 5 Hz camera with 90 pedestrians and a 10 Hz radar: every second result lacked `is_incomplete` |
| Same time | Two sensors on one trigger, whose lines arrived in different frames: the second image always counted as a repeat |
| Invalid line | One invalid detection made a 5 Hz camera blind until its next line, although the manual says that the line is skipped |

**Cause.** `DetectionEncoder` merged the images since the previous frame into one view, with the mean of their times. Everything
after it knew only poles.

**Options for the time.**

- Send the images in different frames. Four cameras at 10 Hz would each drop to 2.5 Hz.
- Move detections to a common time on the pole. A new object has no velocity yet, and a braking one has the wrong one.
- Add an age per token to the body. That is exact, but every pole and node would have to be upgraded at once.
- Chosen: every datagram already has its own header with an age, and decodes alone. Each age gets its own datagram.

**Fix.** An encoder may return its output by sensor. The agent keeps each sensor's image, faults and truncation, and tracks each
sensor's candidates separately on shared indices. An unsent image is no longer displaced by another sensor's. The summary reports
a slow sensor's candidates as present in the frames between its images. Fusion gets each token's age.

A failed sensor sets the truncated bit of every datagram, so the flag does not depend on any one of them arriving. Every tenth
upload adds an empty datagram with the one view code that was unused, from which `status` names the pole. Fusion does not count
such a pole's silence about an object as a miss.

Three more cases of the same kind were fixed with it:

- A wholly blind or excluded pole now sets `is_incomplete` too. With one camera per approach, its approach read as empty.
- A new owner knew nothing of the poles' reports, so the flag could lapse after a takeover. It now inherits the flag.
- A sensor that a fitted bundle excludes was sent as an empty road, which was evidence. It is now `NoView.UNUSED`, and a replay
  omits it. A tester model found this too (`excluded-sensor-is-empty-road`), with cameras that never started. The sensors of a
  fitted bundle are therefore blind until their first image.

The first fix took the sensor of any invalid line for a real, blind one. A tester model showed that one line with a wrong name then
flagged every result until a restart (`results-invalid-line-incomplete-until-restart`). A sensor without a valid line is now blind
only while its invalid lines recur within 1 s.

A pole that is merely silent does not set the flag. That is P6 and P7 as promised: a result lacks what no connected pole sees.

**Tests.** `tests/pole/test_sensors.py` runs detectors with known truth through real agents and replicas in virtual time. Its tests
for these bugs failed before the fix. `tests/pole/test_detections.py` has the invalid line and the excluded sensor.

**Cost.** Each further age in a frame takes 41 to 49 bytes of the grant. Nothing knows whether other poles cover a blind pole's
field, so its intersection is flagged even if they do, and the NTCIP adapter then calls all detectors. No byte of the protocol moved
and its version stays: a 0.2.0 node reads the new uploads, but with one age per pole, so nodes are upgraded first.
The agent's work per frame with one sensor rose from about 100 to 125 µs, in the fastest of three noisy runs of each.

# A sensor whose lines were all invalid was never reported

**Found by** a tester model, on real processes. A camera beside a radar wrote `time_s` in milliseconds, or an unknown key, from the agent's start.
The results were a complete, empty road, and `status` saw no problem.

**Cause.** The agent learned a sensor's name only after the rest of the line had been decoded.

**Fix.** Any invalid JSON object with a `sensor` or a `detections` key counts as an invalid image of its sensor. Other lines, such as logs, name none.

**Cost.** An invalid line is parsed twice.

**Test.** `test_sensor_whose_lines_are_all_invalid_is_blind` in `tests/pole/test_sensor_pairs.py`.

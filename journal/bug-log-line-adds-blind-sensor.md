# A log line added a blind sensor

**Found by** a tester model, on real processes. A healthy detector also logged `{"level":"info","sensor":"imx490","fps":10}`, and all
400 results were incomplete.

**Cause.** The fix for [invalid lines](bug-invalid-lines-hide-second-sensor.md) took any object with a `sensor` key for an image.

**Fix.** An invalid line is an image if it has `detections`, or `sensor` with a list of records or a nested `detections` or `objects` key, or with `time_s` and objects at any depth, or with `time_s` and a `null` that is its `objects` or its only other field. With a key of a log record,
such as `level` or `message`, it is one only if `detections` is a list.

**Cost.** The rule is a heuristic. It first counted any line with `sensor` and `time_s`, and so also timed statistics. A line that omits its empty list
no longer adds its sensor, but hides no object. A tester model found that searching untimed lines at any depth took a region of interest for a
detection (nested-statistics-add-blind-sensor). A model that read the code found that any `null` in a timed line counted, such as `"last_error": null`
beside statistics. Timed statistics with an empty list still count, since that can be an empty road under a wrong key.
Another tester model showed on real processes that a count under `detections` or `objects` added a blind sensor (statistics-add-blind-sensor).
A number or a map of numbers under those keys is no longer an object list, at either depth.
A tester model also showed that untimed lines with detections under other keys added no sensor, so that a car was an empty road (nested-image-adds-no-sensor).
A record with a position and a score or class now counts at any depth (`test_sensor_whose_lines_are_all_invalid_is_blind`).

**Test.** `test_line_that_is_no_image_adds_no_sensor` in `tests/pole/test_sensor_pairs.py`.

The first rule for counts excluded every map without a known field name, so a radar whose `detections` was a map by track ID or by column left an empty road
(detection-map-adds-no-sensor, found by a third tester model). Now only a number or a map of numbers is excluded. The same test has both forms.

**Still open** (`nested_counts`). A fourth tester model showed that nested counts, or a count beside a `null`, add a blind sensor again (nested-counts-add-blind-sensor).
`{"by_class": {"car": 1}}` has the shape of `{"17": {"range_m": 20}}`, so no rule on the shape tells them apart. The earlier rule hid a car, and this one only sets `is_incomplete`, so it stays.

# The field of an excluded sensor read as empty

**Found by** a tester model. `polefuse fit` had excluded one of a pole's two cameras. A pedestrian that only this camera saw was missing from complete results.

**Cause.** The encoder reported the sensor as out of service, although the manual promises `is_incomplete` for an excluded one.

**Fix.** It reports the sensor as blind. The results are incomplete, and `status` names the pole.

**Tests.** `test_results_are_incomplete_while_the_bundle_excludes_a_sensor` in `tests/pole/test_sensors.py`.
`test_excluded_sensor_is_no_evidence_of_an_empty_road` demanded `NoView.UNUSED`, and now demands `NoView.BLIND`.

**Cost.** The NTCIP adapter calls all detectors of that intersection until a bundle without the exclusion is rolled out.

# Calls dropped when a blind pole recovered

**Found by** a tester model. The only pole that saw a waiting car was blind for 8 s, while another pole worked. The first 2 to 5 results after
its recovery were complete and lacked the car, so the NTCIP adapter cleared the call.

**Cause.** Results waited for objects to be confirmed only after a [gap in the results](bug-ntcip-call-dropped-after-outage.md).

**Fix.** They also wait for any pole that has been blind, partly blind or excluded for a second.
A new owner waits for all poles of an intersection whose result was incomplete.

**Test.** `test_results_are_incomplete_until_the_objects_of_a_recovered_camera_are_found` in `tests/pole/test_sensors.py`.

**Cost.** `is_incomplete` lasts 0.4 to 1.2 s longer, and up to 2.5 s after a takeover if a pole is silent.

**Fixed later.** The flag of a pole with more objects than tokens [ended at once](bug-flag-ends-before-truncated-objects-return.md).

# A detector stayed failed in the signal log after a change of adapter

**Found by** a tester model, on real processes. After each of five pauses of 7 s, the primary logged a fault of every detector and the end of a waiting car's actuation. Neither log ever restored them.

**Cause.** The resumed primary has no recent result, so it logs its fail-safe calls, and then yields to the standby. A suspended process follows the detectors without logging, so the restoring edges were
dropped. The standby had seen no fault, and had nothing to restore. A primary that loses its results without a pause left the same state.

**Fix.** A process that has stalled already counted as new for priority requests. It now does for the log too, so its calls before the first result are no fault for 2 s.
A standby that takes over from a *running* primary logs the restoration of every working detector, and the actuation of every occupied one.

We rejected logging the whole state at every takeover. After a crash the earlier actuation still stands, so each occupied detector would count one vehicle more.

**Tests.** `test_primary_that_resumes_after_a_pause_logs_no_fault` and `test_standby_ends_the_faults_of_a_primary_without_results`. The tester's script now logs no fault in five pauses, against ten.

**Cost.** If the primary yields before it has logged a fault, as it does when it cannot reach the controller, each occupied detector gets a second actuation. The controller itself still sees the fail-safe
call of each takeover, which is why the script's pulse detector had 48 pulses for 40 cars.

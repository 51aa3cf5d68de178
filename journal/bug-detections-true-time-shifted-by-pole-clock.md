# The agent subtracted its own clock error from times that were right

**Found by** a tester model. Detectors stated the true Unix time, and the agents' clocks became 300 ms fast. Every moving car was
3.6 m from its position, in complete results.

**Cause.** The agent corrects `capture_ns` for its clock's error, which is right for a detector on the same host. A line's `time_s`
is only documented as Unix time, and a sensor may have GPS or PTP.

**Fix.** Never correcting `time_s` would break the more common detector on the same host. The agent learns each sensor's usual delay
while its clock is right. With a wrong clock, it takes the reading that keeps that delay. If the clock was wrong from the start, it
takes the only reading that gives an age from 0 to 600 ms. If both do, nothing can tell them apart, and the view is sent as
truncated, so that its results are not complete.

**Test.** `test_wrong_clock_of_the_pole_displaces_no_object` in `tests/pole/test_sensors.py`.

**Cost.** A detector on the host of an agent that starts with a clock 100 to about 550 ms slow now gives incomplete results, which
were right before. An error under 100 ms is still attributed to every sensor, because images arrive anywhere within a frame. Only
the pole's log shows the clock error, not `status`.

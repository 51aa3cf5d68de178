# A pole's clock error was subtracted from a right camera clock

**Found by** a tester model: `commissioning/pole-clock-corrected-twice`. With the pole 0.27 s ahead, a car was 2.2 m ahead.

**Cause.** The camera's time was submitted as one on the pole's clock.

**Fix.** The agent tells the pipeline its clock error. The camera's clock may be right or share that error, and the reading whose delay is nearer to `latency_s` wins.
Marking the time as `is_clock_unknown` would have made all these results incomplete instead.

**Test.** `test_capture_time_is_on_the_poles_clock_whichever_the_camera_has`. **Cost.** None.

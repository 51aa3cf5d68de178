# The client drops a timely spare when a reopened stream catches up

**Found by** a tester model, on real processes with shaped links.

**Symptom.** The paths from the first two replicas lacked capacity. The client closed the stream of the third, whose path was perfect, and results were late.

**Cause.** Two backlogs count as a congested link unless the spare is ahead of both streams. A stream that is reopened at the newest frame is briefly level with it.

**Fix.** A spare that has the usual delay also stays open. On a congested link it falls behind too, and is then closed.

**Cost.** A narrow link carries the spare until it is 0.2 s behind. At 1.45 times the normal traffic, the slowest of 30 recoveries took 23 s longer, and the median 1 s.

**Test.** `test_timely_spare_stays_when_a_reopened_stream_briefly_catches_up`.

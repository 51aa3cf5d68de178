# After a failover, `is_incomplete` ended before a recovered camera's objects were confirmed

**Found by** a model, on real processes. A camera beside a radar stalled for about 4 s, and returned 0.5 to 1.5 s after the primary
was killed. In 18 of 24 recoveries, 2 to 6 complete results lacked a waiting road user, and the NTCIP call ended.

**Cause.** Only every tenth upload reports a blind sensor; the others are merely truncated. `Resumptions` measured a fault from the first
report that this replica received, and spent an inherited flag on the radar's first images. One lost report had the same effect without a failover.

**Fix.** Adjacent truncated uploads count as part of a reported or inherited fault. With detections, a truncation of 1 s without any
report counts too, if it ends with unconfirmed objects.

Treating every truncation as a fault was simpler, but prolonged the flag after each overflow, which the pole has already held for 1 s:
`test_result_is_incomplete_while_a_pole_has_more_objects_than_tokens` failed. It also failed with the test for unconfirmed objects on all
bundles. An encoder of learned tokens with several sensors therefore still needs one report of a fault to arrive.

**Cost.** With detections, an overflow that ends while an object is unconfirmed stays flagged for 0.4 to 1.2 s after the pole's next image, or for 2.5 s if none comes.

**Tests.** `test_sensor_that_recovers_soon_after_a_failover_is_awaited` and `test_sensor_is_awaited_although_fault_reports_are_lost`;
19 of their 36 cases failed before.

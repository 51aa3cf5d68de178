# A failover erased a car beside a standing truck

**Found by** a tester model, on real processes. Without `heading_rad`, a car 3.3 m beside a truck that had never moved was missing for 3 s after a failover or a site change.

**Cause.** The new owner took the published placeholder heading as certain. The truck's box lay across the lanes, so the car counted as its duplicate.

**Fix.** With detections, the heading of a seeded object below 1.5 m/s is unknown until a token measures it. Its value is kept. Feature tokens are unchanged.

**Test.** `test_failover_keeps_a_car_beside_a_standing_truck`. **Cost.** It [reversed waiting cars](bug-failover-reverses-waiting-cars.md), which is fixed.

The same report had [false alarms at parked cars](bug-parked-cars-cause-alarms.md).

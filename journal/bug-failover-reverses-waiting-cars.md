# A failover turned waiting cars by 180 degrees

**Found by** a tester model, on real processes. With headings that confuse front and back, 243 of 1,200 published cars were reversed in the 10 s after a failover.

**Cause.** [An earlier fix](bug-failover-erases-car-beside-standing-truck.md) made the heading of a slow seeded object unknown. The first token then replaced both its axis and its direction.

**Fix.** With detections, that token sets only the axis. The seeded direction counts as up to three votes, scaled by its projection on that axis.

**Test.** `test_failover_reverses_no_waiting_car`.

**Cost.** A direction that was published wrongly needs up to three more votes to change.

**A second bug.** The test also showed that, with one pole, two of 12 waiting cars scored below 0.5 for 0.8 s. Their first tokens reached the new owner after 1.4 s,
but a seeded slot stayed confirmed for only 0.5 s. The unknown heading had made this older bug worse. With detections, a standing slot now waits 2 s.
One that has vanished can therefore stay published for 1.5 s longer.

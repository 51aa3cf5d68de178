# Vehicles that stopped during a radio gap faced backwards

**Found by** a tester model, on real processes: 11 of 16 after a gap of 2.5 s.

**Cause.** The prediction pulled the trailing point past the stop. The next token put the vehicle behind that point.

**Fix.** The point moves only within 0.5 s of a token. **Cost.** None was measured.

**Test.** `test_vehicle_that_stops_during_a_radio_gap_keeps_its_heading`.

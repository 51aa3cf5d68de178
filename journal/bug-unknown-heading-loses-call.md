# A waiting vehicle lost its call when its track began anew

**Found by** a tester model, on real processes. After 8 s of blind cameras, or a restart of all nodes, a bus and a car that waited at a stop line were listed at 0.99 and placed no call, for good.

**Cause.** A vehicle that has never moved, and whose detector measures no heading, is published with a heading of 0. The adapter laid its footprint east to west, across a lane that ran north to south.

**Fix.** The adapter lays a standing vehicle with that heading along its approach. Outside the approaches, one to the north or south points at the centre. Both vehicles then call throughout.
Testing every heading was rejected on paper: a bus would call the zones within 6 m, and so would every vehicle that really faces east.

**Test.** `test_waiting_vehicle_of_unknown_heading_calls_its_own_lane_only`.

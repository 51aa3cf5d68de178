# A bus at the far end of an approach was not listed

**Found by** a tester model (`long_vehicle_at_approach_end`). A bus with its front 2.5 m inside a zone at the end of an approach was in 0 of 89 results, which all observed the zone.

**Cause.** Only the vehicle's centre was compared with the approach. The planner had the same test, and so gave such a vehicle no value.

**Fix.** Publication also tests the front and the rear. The planner knows no heading, and widens its margin by half the class's length. The bus is now in 89 of 89 results, and the zone always calls.

**Test.** `test_bus_whose_end_overlaps_the_end_of_an_approach_is_listed`. **Cost.** Up to three polygon tests per distant vehicle instead of one; not measured.

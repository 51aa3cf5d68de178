# Complete results lacked road users after an outage, and at the edge

This covers `ntcip-call-dropped-after-outage` and `ntcip-zone-edge-long-vehicle`. A tester model found both.

The first upload after a restart made a complete result, although other poles had sent nothing and no slot was confirmed. `server/sector/resumption.py` marks results as incomplete after a gap of 1 s, until each pole has sent an image
and its objects are confirmed. That costs up to 2.5 s of incomplete results with working poles, and 3.7 s at most.

A result listed objects by their centre, so a bus that reached into a zone near 40 m was absent. The radius now includes half of the object's diagonal.

Tests: `test_results_after_an_outage_are_incomplete_until_they_list_all_road_users` and `test_bus_is_listed_once_its_body_reaches_within_40_m`.

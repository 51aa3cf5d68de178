# Radar poles lost standing road users, and duplicated others

A tester model reported that standing road users of radar poles disappear. Its script was lost, so radar poles were added to the detection sweep. That showed three bugs; whether the tester saw the first is not certain.

- A vehicle that has never moved and has no measured heading has an arbitrary orientation. The box of such a bus covered the next lane, whose car was deleted as a duplicate. While both are reported, only the box's inscribed circle counts now.
- A pole's camera and radar each started a slot for a new object, and that pole then counted as proof of two objects: 3,321 false objects for 36,989 road users. Sensors are now associated in turn, and only one sensor that sees both slots proves them distinct.
- The first fix exposed ghosts in a queue that moved up: a summary kept a slot alive after its candidate's tokens had gone to another slot. It no longer does.

Tests: `test_vehicles_without_headings_that_stand_in_adjacent_lanes_are_published`, `test_random_site_with_radars_publishes_its_traffic` and `test_queue_that_moves_up_unobserved_moves_no_pole`.

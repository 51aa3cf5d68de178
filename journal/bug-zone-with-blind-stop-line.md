# A zone whose smaller part was blind never failed safe

**Found** by a tester model that compared the documents. The guarantees say that a detector calls unless its zones are observed, but learned coverage counted only if it lacked over half of a zone.
A car at an unseen stop line thus lost its call once it had passed the visible part.

**Fix.** A vehicle zone also calls if a part without any traffic is at least 2.2 m wide and has 9 m². Narrower strips are left, since the blocks of learned coverage can end 1.75 m from the edge of a lane that is in use.
Pedestrian zones keep the rule of one half, because most are smaller than one block.

**Test.** `test_zone_calls_if_a_car_can_stand_where_nobody_has_been_seen`.

**Cost.** A zone that includes an unused lane, or reaches beyond its sensor, calls until a vehicle is seen there. That was not measured in the field world.

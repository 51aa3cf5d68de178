# A driver's box became a pedestrian behind the car

**Found by** a model's review: row K34. The box ends a metre above the ground, so it projects metres behind the car.

**Fix.** The camera pipeline still has the boxes. It drops a person whose box lies within a likely vehicle's, is under 0.9 m high where it projects, and has its line of sight within 1.3 m of the vehicle's middle at head height.
Containment alone would also drop a child in front of the car, or in an empty corner of its box.

**Test.** `test_driver_is_no_pedestrian_unlike_people_around_the_car`, with generated boxes. No real image of a driver was available.

**Not covered.** People at the ends of a bus stay, since a half-hidden pedestrian before it looks the same. Lists from `--detections` have only ground positions, which cannot tell a driver from a person behind the car.

## An attempt for buses

A driver's head is over 2.1 m high, and a pedestrian's is not. We dropped a short person whose line of sight passes through the bus between 2.1 and 2.8 m, weighted over the eight headings that the footprint's fit tries.
The scenes had 500 generated drivers, and 500 half-hidden pedestrians within the bus's box.

| Rule | Drivers dropped | Pedestrians dropped |
|---|---|---|
| The cabin's middle, as shipped | 2 | 1 |
| Headings with over 0.3 of the weight | 450 | 68 |
| 0.5 | 345 | 48 |
| 0.7 | 207 | 12 |
| 0.9 | 152 | 6 |
| The true position and heading | 500 | 1 |

A box fits two mirrored headings, and the driver's seat of one is open ground in the other. Every threshold deletes more real pedestrians beside a bus, so none was kept. The tracked heading would decide it, but the camera pipeline has no tracks.
`test_driver_of_a_bus_is_no_pedestrian` is an expected failure.

# A driver's box became a pedestrian behind the car

**Found by** a model's review: row K34. The box ends a metre above the ground, so it projects metres behind the car.

**Fix.** The camera pipeline still has the boxes. It drops a person whose box lies within a likely vehicle's, is under 0.9 m high where it projects, and has its line of sight within 1.3 m of the vehicle's middle at head height.
Containment alone would also drop a child in front of the car, or in an empty corner of its box.

**Test.** `test_driver_is_no_pedestrian_unlike_people_around_the_car`, with generated boxes. No real image of a driver was available.

**Not covered.** People at the ends of a bus stay, since a half-hidden pedestrian before it looks the same. Lists from `--detections` have only ground positions, which cannot tell a driver from a person behind the car.

# A driver's box became a pedestrian behind the car

**Found by** a model's review: row K34. The box ends a metre above the ground, so it projects metres behind the car.

**Fix.** The camera pipeline still has the boxes. It drops a person whose box lies within a likely vehicle's, is under 0.9 m high where it projects, and has its line of sight within 1.3 m of the vehicle's middle at head height.
Containment alone would also drop a child in front of the car, or in an empty corner of its box.

**Test.** `test_driver_is_no_pedestrian_unlike_people_around_the_car`, with generated boxes. No real image of a driver was available.

**Not covered.** Lists from `--detections` have only ground positions, which cannot tell a driver from a person behind the car.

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

A box fits two mirrored headings, and the driver's seat of one is open ground in the other. Every threshold deletes more real pedestrians beside a bus, so none was kept.

## Following the driver

The camera pipeline now follows the heads of its people (`camera/occupants.py`). A short box within that of a bus or truck is an occupant once it has moved 2.5 m within 0.8 s, with the vehicle's displacement. No walker is that fast.
It stays one while the vehicle stands, until the vehicle leaves without it or the track jumps to another head.

The scenes are generated, with 60 seeds per row that were not used for tuning: a bus of 10.5 to 13 m, noisy boxes, and six half-hidden people who stand or walk on the camera's side of its lane. The table has the percentage of dropped sightings, before and after. Only sightings within the bus's box count for the pedestrians.

| The bus | Drivers, 10 Hz | Drivers, 4 Hz with 10% missed | Pedestrians, 10 Hz |
|---|---|---|---|
| Passes | 1.5 → 88 | 1.3 → 74 | 0.0 → 0.0 |
| Arrives and waits | 1.8 → 96 | 1.8 → 88 | 0.0 → 0.0, or 0.1 with 20% missed |
| Turns | 1.7 → 85 | 1.8 → 68 | 1.3 → 1.3 |
| Crawls at 1 to 2 m/s | 1.9 → 4 | 1.9 → 1.9 | 0.0 → 0.0 |

**Wrong guess.** We first tracked the bus, and tested each line of sight against its body at the tracked heading. That dropped only 46 to 71% of the drivers' sightings, and 1 to 4% of the pedestrians', since the centre and the heading are not the true ones.

**Still open** (`driver_of_a_bus`). The driver is a pedestrian until the bus has moved faster than a walker, which is the first half second of a moving one. Withholding every new person for that time would delay one who steps out from behind a bus.
No real image of a driver was available.

**Tests.** `tests/camera/test_occupants.py`.

# A car that waited behind a minibus was absent

**Found by** a tester model, on real processes. One camera saw the bus, and another only the car, 6.4 m behind it. The car was absent from up to 413 of 540 results.

**Cause.** Without sizes, a bus is 12 m long. [The earlier fix](bug-vehicle-deleted-beside-van.md) spared an enclosed vehicle only if one image had both.

**Fix.** A camera's car is neither enclosed by, nor a duplicate of, a truck or bus of unmeasured length that this camera does not follow, if their centres are over 5 m apart. The tester's scenes now miss none of 640.

**Cost.** A camera that sees only the end of a long bus, and calls it a car, adds a false car. A car that only a radar sees is still removed there, because radars do call the end of a bus a car.

**Test.** `test_car_behind_a_short_bus_stays_published_if_no_camera_sees_both`.

# The agent deleted pedestrians who were on no vehicle

**Found by** a tester model, on real processes. A person 1 m before a pickup or 1.5 m before a minibus, and one 2 m behind a parked bicycle or motorcycle, was absent from all of 440 and 640 results, on observed ground.

**Causes.** Without `length_m`, a truck covered 8 m and a bus 12 m; fusion had made [the same mistake](bug-vehicle-deleted-beside-van.md). And any `person` up to 8% of the range behind a two-wheeler was its rider, because feet on pedals project beyond it.

**Fix.** One image cannot tell these cases from a driver or a rider, so the agent follows each sensor's people. In those doubtful positions, one is kept after 1.2 s, unless they and the vehicle have both moved 2 m since they met.

It took three designs, and a second tester model broke the first two within minutes.

| Design | What went wrong |
|---|---|
| Every body is as short as its class allows. A bicycle stands if any bicycle was recently near its position. | The driver of a full-size bus was a pedestrian, with an alarm in 273 of 550 results. Five cyclists in file gave 997 false pedestrians. We had changed a test that showed the first, because we took its case for the bug. |
| Follow the vehicles. Only a standing one is short, and it remembers one occupant. | With 0.3 m of noise it often did not stand, and 162 of 1,100 sightings were deleted again. A second occupant became a pedestrian. |
| Follow the people (chosen). | Noise does not move both by 2 m, each occupant has a track, and a person who was there first stays while the vehicle arrives. |

On real agents, the third missed nobody in the tester's scenes, and its seven scenes had 2 false pedestrians in 3,850 results.

A third tester found that a waiting rider became a pedestrian after a second without the bicycle's box, or 4 s behind a truck. They now part by distance instead of time, and a rider's track lasts 15 s.

A row of parked two-wheelers needed [a further fix](bug-parked-row-deletes-pedestrian.md).

**Cost.** A person who is first seen in such a position is 1.2 s late. The driver of a long vehicle that has not moved since it came into view is a pedestrian, and so is such a rider whose feet are hidden.

**Tests.** `tests/pole/test_labels.py`.

# A pedestrian behind a row of parked two-wheelers was deleted

**Found by** a tester model, on real processes. A `person` who walked 1.3 m behind parked motorcycles, 1.5 or 1 m apart, was absent from 436 and 305 of 550 results, on observed ground. Now 4 and 4, as with a single motorcycle.

**Cause.** The agent took a person for a rider once they and "their" two-wheeler had both moved 2 m. It did not identify the two-wheeler, so passing from one to the next counted as its travel.

**Fix.** Each sensor keeps the positions of its two-wheelers in 24 images, at least 0.3 s apart. One is parked if half of those images have one within 0.6 m of it. The 2 m count from the last image with a parked one, and a rider who moves 2.5 m with only parked ones has dismounted.
We had expected to need tracks of the two-wheelers. We did not build those, since a scatter of 0.3 m would swap the tracks of a row, and the share needs no identity.

The benchmark showed **a second bug**: of two cyclists abreast, the nearer rider's box projects onto the other's bicycle. Pairing by the least distance took that pair first, and the far rider became a pedestrian. Augmenting paths now complete the pairing. SciPy did that first, but the pole's distribution must not need it.

`python -m benchmarks.riders` gives the percentage of wrong sightings, before and after, on 20 seeds that were not used for tuning. In the four rows of parked two-wheelers, a pedestrian is deleted. In the other scenes, a rider becomes a pedestrian, mostly in the images that lack the bicycle's box.

| Scene | 10 Hz, scatter 0.1 m | 30 Hz, 0.2 m, 5% missed | 10 Hz, 0.2 m, 20% | 5 Hz, 0.3 m, 5% | 2 Hz, 0.2 m, 5% |
|---|---|---|---|---|---|
| Row, 0.8 to 1.6 m apart | 90.8 → 0.1 | 87.4 → 2.8 | 72.8 → 2.3 | 79.7 → 7.0 | 82.6 → 3.2 |
| Row, 1.6 to 3 m apart | 65.5 → 0.0 | 65.7 → 1.2 | 52.2 → 1.1 | 58.1 → 10.2 | 42.8 → 1.8 |
| Row, 0.6 to 0.8 m apart | 92.2 → 0.2 | 93.4 → 3.9 | 85.2 → 3.0 | 91.5 → 10.2 | 89.1 → 4.0 |
| Row, after parking | 98.7 → 9.8 | 93.3 → 27.7 | 77.2 → 16.6 | 86.9 → 31.6 | 89.1 → 12.8 |
| One slow rider | 0.6 → 0.6 | 6.9 → 7.1 | 21.3 → 21.3 | 19.5 → 19.5 | 8.3 → 8.3 |
| File of five | 0.0 → 0.0 | 6.5 → 6.5 | 24.4 → 24.4 | 22.4 → 22.5 | 12.4 → 12.6 |
| Slow file of five | 0.0 → 0.3 | 6.4 → 6.7 | 21.9 → 21.9 | 19.8 → 20.0 | 19.4 → 19.5 |
| Endless file | 0.0 → 0.3 | 6.5 → 6.7 | 24.4 → 24.5 | 29.6 → 30.0 | 27.8 → 29.1 |
| Two endless files | 15.6 → 0.3 | 23.3 → 13.1 | 37.6 → 30.1 | 50.5 → 44.7 | 47.9 → 41.9 |
| Queue at a signal | 15.6 → 0.0 | 31.6 → 26.2 | 36.5 → 31.2 | 45.3 → 40.2 | 38.4 → 32.2 |
| Rider beside a row | 0.0 → 0.0 | 3.4 → 4.1 | 14.3 → 14.9 | 10.1 → 10.5 | 5.8 → 6.0 |

| Attempt, on 10 tuning seeds | Result |
|---|---|
| A share of 0.7, or 0.6 | At 0.3 m of scatter, 30% and 10% of the sightings behind a row were still deleted, and 85% and 63% after parking. With 0.5, 10% and 43%. |
| No preference for a two-wheeler that is not parked | A cyclist who rode along a row was paired with the row, and was a pedestrian in 10% of the sightings instead of 0.1%. |

**A regression.** Another tester model saw twelve riders, 2.3 m apart, become pedestrians. Their bicycles occupy each position for half of the time, so each rider seemed to dismount. One who covers the 2.5 m in under 1.1 s now stays a rider.
In `test_dense_file_of_riders_has_no_pedestrian`, that took 267 false sightings to none, and no cell of the benchmark rose by more than 0.3. Such a file below about 2.3 m/s still has the fault.

**Cost.** In a slow or endless file, up to 1.3 more of 100 riders' sightings are pedestrians. An image with ten people takes 0.4 ms instead of 0.35.
A person whose box lands within 0.7 m of a two-wheeler is still its rider in that image, and so is one who dismounts and stays behind their own.

**Tests.** `test_person_who_walks_behind_a_row`, `test_rider_who_parks` and `test_rider_whose_box_projects` in `tests/pole/test_labels.py`. The tester models' earlier scenes were rerun on real processes, with no deleted pedestrian and no rider or driver as a pedestrian.

# Cars in adjacent lanes counted as sensor noise for the whole sector

**Found by** a tester model. At six intersections, two correct poles each saw one lane. After a minute, 12% of the cars were missing, no fault was reported, and the position error of an unrelated intersection rose from 0.14 to 0.78 m.

**Cause.** Cars that passed each other were paired. Their residual of 3.3 m raised the sector's variance scale, which admitted more such pairs, and least squares pulled on the range errors.
The test on past traffic suspended both only after a pose or a latency had drifted.

**Fix.** The test applies from the start, to each pair of poles and each category on which that pair has not agreed. Pairs of sightings that it refutes reach neither the noise estimate nor least squares.
While it is undecided, the same holds for pairs that are over 2 m apart. Partial uploads are not tested.

**Result.** The tester's script misses 2.3% of the cars, and the unrelated error stays at 0.2 m. The cause of those misses was not examined.

**Cost.** An error of over 2 m between poles that have never agreed is left to the search. See [pavements](bug-pavements-laid-on-each-other.md) for the measurements.

**Test.** `test_cars_that_pass_each_other_in_adjacent_lanes_do_not_count_as_noise`.

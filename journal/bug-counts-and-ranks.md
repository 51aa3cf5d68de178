# Counts included ignored areas, and unobserved pedestrians read as zero

Tester models found these on real processes. The tests are in `tests/studies/test_movements.py` and `tests/archive/test_queries.py`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `archive/ignore-area-is-counted`: 6 vehicles instead of 2 | Only conflicts applied the map's `ignore` areas. | A vehicle is omitted if its closest approach to the centre is in one, and a pedestrian if they cross the road's middle there. The point of entry would have dropped cars that leave a parking lane. | `within_an_ignored_area` |
| `archive/unobserved-pedestrians-read-as-zero`: 0 conflicts at a share of 1, and no row in `counts` | The pedestrians' coverage applied only to exactly one kind, and a series existed only once something was counted. | It applies whenever `--kind` names pedestrians. `counts` adds a row for them if they were less observed than vehicles. | `unknown_beside_observed_vehicles` |
| `archive/healthy-intersection-ranks-last`: 3 conflicts ranked below none | A missing rate sorted below 0. | With conflicts, it sorts just above 0. | `without_a_rate` |
| `outside/time-spellings-refused` | Only ISO 8601 was parsed. | Outer spaces, slashes and missing leading zeros are normalized first. The year must still come first. | `lack_leading_zeros` |

**Cost.** `counts` can have one more series per intersection. Minutes that are already archived keep their passages in ignored areas.

Corner buildings, and the ranking of all kinds, have [their own entry](bug-crosswalks-and-buildings.md).

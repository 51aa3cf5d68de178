# Which part of an intersection nobody observed

**Problem.** A pole that stopped sending left complete results that showed an empty road: 142 of 200 in the 20 s after the
only pole that saw a waiting pedestrian was killed. Setting `is_incomplete` for a silent pole would have been safe, but
with one pole cut off per intersection it puts every detector of the city on constant call.

**Decision.** A result names its impaired poles, and everything is unobserved that the others have not been seen to cover.
`docs/internals/coverage.md` has the rules and the current figures.

## What counts as known

| Option | Verdict |
|---|---|
| Always report what no pole has been seen to cover | Rejected without building it. Buildings never have traffic, so every result would be incomplete and half as large again. A lane without traffic since the last restart would call constantly although every pole works. |
| Report that only while a pole is impaired | Chosen. With all poles working, an area that none faces goes unreported, as before. Traffic cannot tell it from an area that nobody enters; a declared field of view could. |

## What a map holds

| Option | Verdict |
|---|---|
| Calibration's furthest range by bearing | It only grows, and claims everything nearer than one distant sighting. Not built. |
| A detection rate per pole and cell | It loses the correlation: two poles that see the same half of a cell multiply to 75%. Not built. |
| The sets of poles that reported the last eight road users | Chosen. It answers for any set of working poles, in 8 bytes per cell. |

Two biases needed rules. Crediting a pole for a second after its last token extends its view by 13 m for a car, so a
position counts only between two reports. And once a pole is dead, what only it saw is never recorded, so its
entries must not be displaced.

## Measurements

`benchmarks/unobserved_zones.py`, 25 intersections, 120 s of learning. Shares of vehicle and pedestrian zones on constant call:

| Case | No fault | One pole per intersection | A random quarter |
|---|--:|--:|--:|
| Flag only, by the share of incomplete results | 1.5% | 100% | 64% |
| Maps, seed 1 | 0.0%, 0.0% | 2.2%, 2.0% | |
| Maps, seed 2 | 0.1%, 0.0% | 5.5%, 3.0% | 8.3%, 4.0% |
| Maps, seed 2, 0.25 Mbit/s | 0.2%, 0.0% | 5.2%, 6.3% | 13.7%, 13.5% |
| Maps, seed 2, cut 3 s after the start | | 42%, 24% | |

The thresholds are first guesses, and were not tuned. Per frame of 25 intersections, on a shared core, learning takes 185 µs, the
reasons 150 µs and the tables 33 µs, or 150 µs with a pole cut everywhere. The whole of `fuse_frame` took 5.3 ms.
The reasons replace the old timeouts after a gap, whose cost was not measured: an awaited pole now simply becomes silent.

## Handover

The tests of `tests/sector/test_shedding.py` rejected three attempts. Their limit is 250 ms, and the slowest frame had taken 247.

| Attempt | Slowest frame in a failover on a slowed worker |
|---|--:|
| A message per map every 0.5 s, and standbys send all maps to a new owner | 325 ms |
| Standbys answer only if they know more, and at most one copy of a map in 3 s | 257 ms, and 7% late in an overload |
| Also nothing from a busy worker | 256 ms, because the load level rises only after the kill |
| Maps ride on the calibration snapshot, so there is no further message | Passes |

Maps are not saved to disk. After a restart of all replicas the result is safe and only less available, as the last row of the measurements shows.

## Tests that run fewer poles than their site has

`DetectorCluster` starts only the poles that a test gives detectors, and the others are now rightly silent. Removing them from
the site would change the budget's shares and so every such test's workload. Its `read_outcome` instead clears the flag
if only those poles cause it.

## Trails collided

The trails were indexed by object ID modulo 512. Object IDs then changed to start at a multiple of 768 for each frame, so nearly
all had one of two remainders, and the maps learned from two objects at a time. A waiting pedestrian's cell stayed
observed after her only pole died. Each change passed its own tests; an independent check on real processes found it.
The table now has a prime size and four probes. The prime alone would still lose about 3% of 15 objects.

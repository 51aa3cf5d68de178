# Which part of an intersection nobody observed

**Problem.** A pole that stopped sending left complete results that showed an empty road: 142 of 200 in the 20 s after the
only pole that saw a waiting pedestrian was killed. Setting `is_incomplete` for a silent pole would have been safe, but
with one pole cut off per intersection it puts every detector of the city on constant call.

**Decision.** A result names its impaired poles, and everything is unobserved that the others have not been seen to cover.
`src/polefuse/sector/coverage/__init__.py` has the rules and the current figures.

## What counts as known

| Option | Verdict |
|---|---|
| Always report what no pole has been seen to cover | Rejected without building it. Buildings never have traffic, so every result would be incomplete and half as large again. A lane without traffic since the last restart would call constantly although every pole works. |
| Report that only while a pole is impaired | Chosen at first, and replaced as described below. With all poles working, an area that none faces goes unreported, as before. Traffic cannot tell it from an area that nobody enters; a declared field of view could. |

## While all poles work

The first design left a wrong answer: an area that no sensor faced read as an empty road for as long as every pole worked. The mistake in
rejecting the first option was to tie the area to `is_incomplete`. Now every result has the area, the flag still means a fault, and sensors can declare their fields.

Traffic cannot tell a blind spot from an empty lane, so such an area is `is_provisional`. A zone in it calls after 300 s, like a controller's own no-activity
diagnostic. Calling at once would put every zone on call after each restart of all nodes, and never calling would starve a phase.
After 128 s of traffic, 0.1% of the vehicle zones and 2.8% of the pedestrian zones were still in such an area.

| How a declaration reaches the sector | Verdict |
|---|---|
| In the site file | It would survive everything, but the calibration yields it on the pole, and each change would need a site change. Not built. |
| In uploads | It costs tokens, does not fit small grants, and reaches only the owner. Not built. |
| In hello slots, with receipts and a resend after a replica's restart | Built, and it failed. With all paths open, the clock samples every third slot go to the same one of three replicas, so the pole never heard of the others' restarts. |
| In hello slots, repeated without end | Chosen. It has no state to lose, and changes no existing datagram, so the protocol keeps its version. A first attempt sent only while granted, which at the smallest budget was never. |

| Form of a healthy site's area, after 120 s | Rectangles | Stored bytes per result |
|---|--:|--:|
| None | 0 | 391 |
| Blocks of 6 m, with rectangles for each kind | 26 | 482 |
| One rectangle for both kinds where possible | 20 | 465 |
| The same with overlapping, largest-first rectangles; also free beyond 38 m | 19; 19 | 461; 460 |
| One rectangle for both, and pedestrians in an adjacent block count on a road with traffic | 15 | 444 |
| The same, with edges stored by rank (chosen; 387 without an area in this sample) | 15 | 420 |
| One layer for both kinds | 10 | 425 without ranks. Rejected: a lane would vouch for the kerb beside it. |

A flag for edges in units of 6 m was tried before the ranks. It made the column code lose arbitrary masks, which its round-trip test found.
Finding the area costs 0.3 µs per result and packing it 0.8 µs; rendering changed by less than the noise.

**Open.** On a real video, a standing car that the image's border cut was scored 0.45 to 0.6, 54 m from the only pole and 4 m from a truck. Fusion never listed it,
while the omission monitor held it for likely, so the whole area was incomplete in 251 of 709 results. Slightly different uncertainties gave 2 of 709.
Generated boxes with those scores and positions did not reproduce it.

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

## Measurements at 8e5d2e8b or earlier, from the manual

### Measurements

`benchmarks/unobserved_zones.py --seed 2` plays 25 intersections of the field world on the virtual clock, each with eight lane
zones and four corner zones. No simulated sensor declares its field. It cuts a quarter of the poles after 120 s, waits 8 s and measures 20 s. Constant calls
include the intersections that have lost every pole. Without a cut, they are the zones that would call once `no_activity_s` has passed, if still nobody came.
A road user is missed if no object with a score of 0.5 is within 2 m.

| Cut | Incomplete results | Vehicle zones on constant call | Pedestrian zones on constant call | Missed where observed | Missed where unobserved | Stored bytes per result |
|---|--:|--:|--:|--:|--:|--:|
| None | 1.5% | 0.1% | 2.8% | 0.1% | 0.0% | 432 |
| One per intersection | 100% | 1.1% | 3.0% | 0.2% | 3.7% | 535 |
| At random | 64% | 3.4% | 4.0% | 0.2% | 5.4% | 532 |

Without a cut, the area adds about 8% to a stored result, 7% to its JSON, and 1 µs of a Xeon core. It shrinks as traffic fills the maps.
A rectangle's edges are stored by their rank among the usual values, so a block's edge takes 4 bits.

## Unknown coverage calls at once

The wait of 300 s above let a zone in a blind spot starve its phase for five minutes after each start, although the results said that its coverage was unknown.
That is the unsafe side, so `no_activity_s` is now 0 by default. The option stays for a site that has checked every zone.

The price is constant calls until each zone's first road user, after a restart of all nodes, unless the sensors declare their fields. Those calls were already placed after 300 s on a quiet approach.

| Time since the start, field world, seed 11601 | Vehicle zones on constant call | Pedestrian zones |
|---|--:|--:|
| 8 to 28 s | 8.8% | 37.5% |
| 38 to 58 s | 1.0% | 9.2% |

The audit's marker zone lies inside a block and never has traffic, so its controller file sets a long `no_activity_s`. `tests/sector/test_coverage.py` checks the default.
The corridor sets 300 s too. Its runs start without coverage, and with 0, its test of 300 s had a bus delay of 8.2 s, against 5.8 s with ideal detectors.

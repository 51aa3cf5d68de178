# The simulated world

## Problem

Every accuracy figure is measured against this world, so it had to be fixed before any tuning and
without looking at an accuracy. Its requirements conflict: a Zipf law puts 70 objects next to 10,
while vehicles are conserved; nothing may appear inside the scored area; near misses need exact
timing, while ordinary traffic must avoid hazards; and one frame of 6,400 tokens has 12 ms.

Hazard counts below are per 25 intersections and 39 s, the unit of the earlier prototype (69–106
events). Unless stated, they come from 300 s of seed 1.

## Holding the counts

| Option | Result |
|---|---|
| Closed network, turns weighted towards busy intersections | Nothing appears mid-block, but the busiest intersection reaches 57 of its 69.6 objects (60 m blocks). |
| Independent intersections | Not built: every vehicle would vanish mid-block in view of the cameras, and no convoy could cross. |
| Network with one access point per link, 45 m from the centre, and a PI controller per intersection and class | Over an hour, every rank is within 1.1 objects of its target and the mix within 0.1 points. |

The third is used whenever blocks are 90 m or longer. Shorter blocks have no unscored point, so
they fall back to the first. With 10% of cars parked and pauses of 2–20 s, 34.5% of objects were
stationary; 20% parked, pauses of 2–30 s and nearer destinations gave 39%. Over 24 seeds the first
3 s have 20.2 objects and 38.8% stationary, the same as any later window, so 150 s of burn-in is
enough. One sector at one instant varies by 2.6 points, which made a single-seed test of the first
frames fail; it now averages six seeds with a tighter bound.

A convoy would perturb the whole network, and the prototype's accuracy varied by 2.9 points between
sectors, which would hide a 1-point effect on the other intersections. The links across the route's
boundary are therefore always cut at their access points, and random numbers are keyed by object
and step. The cost is about one overlap an hour, when a bus joins there in front of a leaving car.

## Collisions and deadlock

Agents draw ordered tickets at the stop line and yield to all lower tickets, using conflict zones
computed from the swept boxes. A total order cannot deadlock. Pairwise look-ahead was not built,
because two agents can wait for each other. On paper, a bus whose centre follows the 8 m turn swings
its tail into the next lane behind the stop line, so both axles follow the path instead.

## Ordinary traffic made more hazards than the scripts

Wrong guess: collision-free traffic is hazard-free. A turning vehicle points at queued traffic for a
moment, and at constant velocity that is a hazard.

| Rule for turning drivers, scripts off | Events | Frames per event |
|---|---|---|
| None | 41 | 7.6 |
| Brake if the pose 0.5 s ahead is on a collision course | 33 | 2.9 |
| Four poses over 0.9 s, a 0.3 m/s margin, and a floor of 1.9 m/s instead of 2.0 | 12 | 2.1 |

With the last rule and scripts there are about 50 events, and scripts cause 95% of hazard frames.

Scripts recruit agents that are present, which leaves counts and mix alone. Instead of timing
formulas for each kind, a script is run for 5 s on a copy of the intersection and starts only if it
yields its hazard without a collision. That costs 0.3–0.4 ms per frame and delivers 1.99 of 2 per
minute, but only 6.6 of 10. Crosswalk turns find actors least often and are 10% of the total.

## Readings of the sensor model

- **False candidates carry class evidence.** Without it, the 2.6 σ class evidence would tell real
  from false far better than the specified 1.0 σ of objectness.
- **Sound bands share 75% of their noise.** Independent bands would halve the specified 8°.
- **Unused tokens are noise in all 128 values**, so only their zero salience marks them.
- **Salience falls slowly with range.** With 1/r, a car at 10 m would outrank a bus at 30 m. Over six
  seeds a bus ranks first at 48 poles without a herd, 61 after 1 s of one and 68 after 10 s (worst
  seed 61). With 60 m blocks it is 74 already, and the herd adds nothing measurable.

## Cost

| Change | Before | After |
|---|---|---|
| Vectorized float16 rounding instead of NumPy's cast | 2.0 ms | 0.16 ms |
| Matrix product in batches of 640 tokens | 3.0 ms | 2.5 ms |
| Whole sector-frame | 10.1 ms | 7.5 ms |

The rest is occlusion and source lists 1.1 ms, traffic 0.8, appearance values 0.6, measurement 0.6,
truth 0.4, token indices 0.3 and correlated noise 0.2. The product's 210 MFLOP run at 85 GFLOP/s in
BLAS. Skipping unused tokens would save at most 0.9 ms; it was not done, as the target was met.
Compiling all kernels takes 16–20 s, above the 15 s that was intended.

## Recorded traffic

`sumolib.xml.parse` converted Bologna in 39.5 s. `ElementTree.iterparse` gives identical output in
5.8 s, so sumolib reads only the network. SUMO changes lanes in one step, which a central difference
would turn into 16 m/s sideways; the median of four slopes ignores it and leaves positions as they
are. Bologna differs from the generator: 58% of objects are pedestrians, a quarter of them within
0.8 m of another, and 24% of hazard frames are boxes that already overlap.

## Measurements at 8e5d2e8b or earlier, from the manual

These commands check that the simulated world has the traffic that it is set to have.
They play one sector of 25 intersections with seed 1, on one core of a 32-core AMD EPYC VM:

```sh
python -m benchmarks.world_statistics --set duration_s=3600
python -m benchmarks.world_statistics --set traffic.hazards_per_minute=0
python -m benchmarks.world_statistics --set site.block_length_m=60
python -m benchmarks.world_statistics --set traffic.behaviour=rough --set sensors.profile=field
```

| | Configured | Default, 1 h | No scripts, 10 min | 60 m blocks, 10 min | Field, 10 min |
|---|---|---|---|---|---|
| Objects per intersection | 20 | 20.0 | 20.0 | 19.9 | 20.1 |
| Busiest, quietest | 69.6, 10.1 | 69.7, 10.1 | 69.7, 10.0 | 57.1, 10.6 | 70.1, 9.8 |
| Class mix (%) | 47, 5, 3, 8, 37 | 46.9, 5.0, 3.0, 8.0, 37.1 | 47.0, 5.0, 3.0, 8.0, 37.1 | 47.1, 5.0, 3.0, 7.7, 37.1 | 46.8, 5.0, 3.0, 8.0, 37.3 |
| Slower than 0.2 m/s | about 40% | 39% | 39% | 45% | 41% |
| Scripts per intersection-minute | 2 | 1.99 | 0 | 1.84 | 1.93 |
| Hazard events per intersection-minute | | 3.2 | 0.8 | 3.0 | 5.9 |
| Hazard pair-frames per intersection-minute | | 32.2 | 1.5 | 27.7 | 52.5 |
| Nearest appearance or removal | beyond 44 m | 45.0 m | 45.0 m | 45.0 m | 45.0 m |
| Overlapping pairs with a vehicle, checked each second | | 1 | 1 | 2 | 3 |
| Used tokens per pole | | 40 | 40 | 56 | 45 |

Of the default scripts, 31% are red-light runs, 10% crosswalk turns, 40% rear approaches and 18%
step-outs. A bus token ranks first at 52 of 100 poles without a herd, and at 63 after 10 s of
one. Once the kernels are compiled, a field sector takes 0.5 s to construct and 6.4 ms of CPU time
per frame, encoder included.

`python -m experiments.world_sensitivity` changes one property of the world and fuses every token,
without radio or refitting. Each score that it prints pools four sectors of 30 s.

"""The simulated world of one sector: traffic, sensors, tokens and ground truth.

A frame depends only on the seed, the `[site]`, `[traffic]` and `[sensors]` settings, the `bus_herd`
and `degrade_poles` events, and the time since the start of warm-up.

There are two worlds. The standard world is the default. The field world adds what real detectors
and drivers do.

The sensors are synthetic. Their noise, and the 1 m and 2 m matching thresholds, were selected in a
prototype so that a good tracker loses under 5 points with a quarter of the poles cut off and a
stateless one loses more. With harder sensors that prototype missed the bound. Accuracy here
compares designs; it does not predict accuracy on a street. Reports also give AP at 0.5 m.

    from polefuse.simulation.scenario_file import load_scenario
    from polefuse.simulation.world.sector_world import SectorWorld

    frame = SectorWorld(load_scenario("bolinas"), sector=0).advance_frame()
    print(frame.tokens.shape, frame.truth_objects["x_m"][:3])

Events
------

Event | Effect
- `bus_herd`: Eastbound buses, up to three per intersection, enter along the central streets that
  hold ten intersections (half of a smaller sector). Traffic off that route is identical to a run
  without the event.
- `degrade_poles`, `frozen`: The pole repeats the tokens, salience and locations of its last healthy
  frame.
- `degrade_poles`, `misaligned`: The pole, with its sensor fields, is turned anticlockwise by
  `angle_deg` and moved by `offset_m` in a random direction.
- `degrade_poles`, `stale`: The pole sees the traffic of `delay_ms` ago, on top of its own latency,
  and does not report this.
- `degrade_poles`, `blind`: The pole's encoder reports that it cannot see.
- `degrade_poles`, `noise`: Every token is fresh noise, while salience and locations remain those of
  a healthy pole.

Different modes on one pole combine. Of two events with the same mode, the later start wins.

Randomized worlds
-----------------

A fitting tool can vary more parameters than a scenario file can. `SensorModel` and `TrafficModel`
list them.

    from polefuse.simulation.scenario_file import load_scenario
    from polefuse.simulation.world.sector_world import SectorWorld
    from polefuse.simulation.world.sensors.model import SENSOR_PROFILES
    from polefuse.simulation.world.traffic.model import TRAFFIC_BEHAVIOURS

    world = SectorWorld(
        load_scenario("field"),
        sector=0,
        sensor_model=SENSOR_PROFILES["field"]._replace(surface_bias=0.5, ghost_probability=0.3),
        traffic_model=TRAFFIC_BEHAVIOURS["rough"]._replace(running_speed_m_s=4),
    )

Limits
------

- Blocks under 90 m have no mid-block point outside the recorded circles. Vehicles then enter only
  at the sector's edge, which flattens the Zipf law. A convoy also starts at the west edge, builds
  up slowly and affects traffic off its route.
- The cap of 90 holds for an intersection's mean count. Pedestrians returning from beyond 40 m can
  exceed it briefly.
- High values of `hazards_per_minute` run out of actors: a setting of 10 yields 6.6.
- Passing pedestrians sometimes overlap. Rarely, a bus joining mid-block overlaps a leaving vehicle,
  or, on short blocks, a stepping pedestrian touches a queued one.
- In rough traffic, a long bus can graze a queued car as it turns, and a driver can touch one who
  brakes for a jaywalker. Approaches on blocks under 90 m are mostly too short for a lane change.
- Clutter is never missed, while a camera detects about 70% of the real pedestrians within 30 m. A
  fitted model can therefore learn that an uninterrupted stationary detection is likely to be false.
- Every bus is equally loud, and so is every truck. A sound's salience therefore says more about its
  range and class than a real microphone would.
- Normal values come from a table of 4,096 quantiles, so their tails end at 3.7 sigma.

Trajectory files
----------------

Column:
- `time_s`. Seconds since the start of warm-up; scoring starts at 3 s. Limits: ±1,000,000.
- `intersection`. Numbered from 0. Limits: below `site.intersections`.
- `id`. Any text; identifies an object within its intersection. Limits: not empty.
- `class`. `car`, `truck`, `bus`, `cyclist` or `pedestrian`; also sets the height. Limits: one per
  object.
- `x_m`, `y_m`. The box's centre, east and north of the intersection's centre. Limits: ±10,000.
- `heading_rad`. Anticlockwise from east. Limits: ±40.
- `length_m`, `width_m`. The box's size. Limits: 0.01-60, 0.01-10.

- Rows may have any order and sampling rate. An object exists from its first sample to its last, and
  is interpolated linearly. After the last sample the streets are empty.
- An object is absent during a pause in its samples that starts and ends beyond 40 m, and lasts over
  1 s and over three adjacent intervals.
- Velocity is the median slope over ±0.2 s, so an instantaneous lane change is not a hazard.
- Intersections lie on the scenario's grid. An object is hidden beyond `block_length_m` - 44 m (but
  never within 44 m), where it would enter a neighbour's truth. If two intersections list the same
  `id` at the same place, it exists once.
- A file is refused if more than 2,000 objects of one intersection, or 10,000 of one sector, exist
  at the same time. Hidden objects count too.
- `bus_herd` cannot be combined with a trajectory file.
"""

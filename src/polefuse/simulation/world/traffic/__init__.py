"""Generated traffic on a grid of signalized intersections.

Streets and traffic
-------------------

The intersections have four legs. They form a grid of `ceil(sqrt(n))` columns, and are numbered from
west to east and then from south to north. Their poles are 6 m high, stand at (±`pole_offset_m`,
±`pole_offset_m`), face the centre, and are numbered anticlockwise from the north-east.

Measured from a street's centre line, the lanes are at 1.6 and 4.8 m, the cycle lane is at 7.1 m,
and parking is at 9.1 m. Pavements and crosswalks span 11 to 14 m, and the stop line is at 15.2 m. A
signal has two phases in 40 s, with a random offset. Each phase has 16 s of green, and then 4 s of
amber and all-red. Pedestrians start to cross in its first 5 s.

Objects are spread over randomly ranked intersections by a Zipf law, and any excess over 90 goes to
the other intersections. An object counts if it is within 40 m of its nearest centre. Many objects
stand still: queues, waiting pedestrians, 20% of the cars (more where a signal would saturate), and
up to 60% of the buses, at a far-side stop. The world runs for 150 s before its first frame.

Drivers follow at a safe speed, with a reaction time of 1 s, braking of 2.5 m/s² and a gap of 1.5 m.
They do not change lanes. They turn left from the inner lane with a radius of 12 m, and right from
the outer lane with 8 m, at odds of 0.3 that are weighted towards busier neighbours. Cyclists go
straight. Whoever has committed to the intersection first has the right of way, and a turning driver
slows down before pointing at someone.

Vehicles continue to the next intersection, or leave and join the street at least 45 m from every
centre. Pedestrians stay at one intersection. They walk between random waypoints, pause for 2 to 30
s, and sidestep each other.

Class:
- car. Share: 47%. Length x width x height (m), scaled ±10%: 4.5 x 1.8 x 1.5. Free speed (m/s),
  ±20%: 11.
- truck. Share: 5%. Length x width x height (m), scaled ±10%: 8 x 2.5 x 3.4. Free speed (m/s), ±20%:
  10.
- bus. Share: 3%. Length x width x height (m), scaled ±10%: 12 x 2.55 x 3.2. Free speed (m/s), ±20%:
  9.5.
- cyclist. Share: 8%. Length x width x height (m), scaled ±10%: 1.8 x 0.6 x 1.7. Free speed (m/s),
  ±20%: 4.5.
- pedestrian. Share: 37%. Length x width x height (m), scaled ±10%: 0.6 x 0.6 x 1.7. Free speed
  (m/s), ±20%: 1.35.

Truth and near misses
---------------------

Truth lists every object whose centre is within 44 m of an intersection; 40 m are scored. Two of
them are a hazard if one is a motor vehicle above 2 m/s and their footprints, moving at constant
velocity without rotating, overlap within 1.5 s.

Near misses arrive at random, `hazards_per_minute` per intersection: a red-light run, a turn over an
occupied crosswalk, a hard rear approach, or a pedestrian stepping out from a standing bus's cover.
Each waits until road users who are already there can act it, and changes kind after 30 s on
average. The driver brakes at the last moment, at 6.5-8 m/s². A script starts only if a trial run
gives at least three hazard frames and no collision.

Rough traffic
-------------

Item | Change from calm traffic
- Sizes: Length varies by a further ±20%, and width by half as much in the same sense. A bus at a
  stop is at most 14 m long.
- Braking: Drivers brake at up to 4.5 m/s², and harder only in a script or to avoid a jaywalker.
  They do not slow down before a turn points them at someone.
- Wander: Vehicles follow a sine of ±0.25 m and a wavelength of 40 to 80 m. The widest wander less,
  to stay within their lane.
- Lane changes: On each approach, 30% of vehicles look for a gap, and about half of those change
  lane. The change takes 25 m and ends at most 10 m before the stop line. Convoy buses keep their
  lane.
- Jaywalkers: Up to two of an intersection's pedestrians cross a leg back and forth, each on a fixed
  line 18 to 36 m from the centre. Every 1 to 4 s they stop (35%), walk (50%) or run at 2.8 m/s
  (15%), and turn back with probability 0.1, or 0.5 if a vehicle is in the way.
- Avoidance: Drivers brake for a jaywalker in their lane. A jaywalker waits beside a lane whose next
  vehicle cannot stop.
"""

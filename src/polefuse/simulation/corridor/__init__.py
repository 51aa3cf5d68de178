"""A SUMO corridor whose signals polefuse drives in a closed loop.

Part | Model
- Roads: Five signals, 300 m apart. The main street has two lanes each way at 50 km/h, and each side
  street one at 40 km/h. There are no left turns, pedestrians or bus stops.
- Demand: Each hour, 900 vehicles enter at each end of the main street and 400 at each end of a side
  street. One bus a minute runs each way. A seed gives every control the same vehicles.
- Delay: A trip's time lost against free flow, including any wait to enter. The trips of the first
  minute do not count.
- Delay at signals: A bus's delay, less the mean of its seed if the main street is always green.
- Fixed plan: The best of 30 combinations of cycle, split and offset, on a seed of its own.
- Actuated controller: It keeps that cycle. A side street gets green only on a call, and gives back
  what it does not need. Its minimum green is 8 s.
- Detectors: One presence zone of 18 m before each stop line. Ideal ones get the true vehicles,
  without latency.
- Priority: Every bus asks. `range_m` is 200, and each pole has an advance radar and camera. The
  main street's green is extended by up to 11 s, if the bus is predicted to arrive by then.
- The side street's share: It gets half of an extension back in the same cycle, if it has traffic.
  An early green takes at most 2 s of its split. The next main green ends later by a fifth of the
  extension, after which the signal is in step again.
- Node failure: The primary is dead for the second quarter of the run.
"""

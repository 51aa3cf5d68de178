"""What the adapter records: controller events, red-light entries and queue lengths.

The columns are `TimeStamp, DeviceId, EventId, Parameter`, with the codes of the Indiana
enumeration. `DeviceId` is the intersection's ID.

`EventId`:
- 1 green, 7 end of green, 8 yellow, 9 end of yellow, 10 red clearance. `Parameter`: Phase. Source:
  Columns 2 (red), 3 (yellow) and 4 (green) of `1.3.6.1.4.1.1206.4.2.1.1.4.1.COLUMN.GROUP`.
- 0 phase on, 11 end of red clearance, 12 phase inactive. `Parameter`: Phase. Source: Column 10.
- 21 walk, 22 pedestrian clearance, 23 don't walk. `Parameter`: Phase. Source: Columns 7 and 6.
- 43 call registered, 44 call dropped, 45 pedestrian call. `Parameter`: Phase. Source: Columns 8 and
  9.
- 4 gap-out, 5 max-out, 6 force-off. `Parameter`: Phase. Source: `ringStatus` of the phase's
  `phaseRing`, at the end of its green.
- 82 on, 81 off; for pedestrians 90 and 89. `Parameter`: Detector. Source: The calls that road users
  cause.
- 84 fault, 83 restored; for pedestrians 91 and 92. `Parameter`: Detector. Source: A fail-safe call,
  which therefore counts no vehicle.
- 112 check-in, 115 check-out. `Parameter`: Strategy. Source: Bus priority.

Only the three colours are required. If the controller lacks another object, those events are
absent. Phases 1 to 8 are read, and each further group of eight of which the map names a phase.
Overlaps, coordination, preemption and the controller's other detectors are not logged.

The time resolution is 0.1 s. A phase event is dated midway between two polls, so it is wrong by at
most 0.1 s plus half a round trip. A lost poll adds 0.05 s. A change during a gap of over 1 s is not
logged. A detector event has the capture time of its result, and the controller gets that call about
0.2 s later.
"""

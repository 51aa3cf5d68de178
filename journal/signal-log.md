# A controller's event log from polls

## Problem

Agencies judge signals by measures that the `atspm` package computes from high-resolution logs. Controllers offer those logs in vendors' own formats, and without phase events the adapter's calls gave only counts.

## Polling

NTCIP 1202's status objects are common to all controllers, so the adapter polls them ten times a second. The columns, `phaseRing` and the bits of `ringStatus` each agree in two unrelated public sources.
An object that a controller lacks is dropped from the poll, because an SNMPv1 agent otherwise refuses the whole request.

Replaying a real log through the polls found a mistake. A red was logged only after a yellow, so that a flashing signal writes nothing. The real log has three greens that turn red without a yellow event. After those,
`atspm` counted every arrival as on green, and one bin was wrong by 7 points. A red now also follows a green, and the largest difference is 4 points, in the first bin.

A fail-safe call is logged as a detector fault. As an actuation, an outage would have read as a vehicle, and as a split failure in every cycle.

The files are CSV and not Parquet, since a row that is appended each second survives a crash, and `atspm` reads both.

## Thresholds

`benchmarks/signal_measures.py` feeds the adapter both the results and the truth. At the detectors' score of 0.3, pulses exceeded the vehicles by 21% in the field world. The extra objects were tracks that coasted in
from beyond 41 m, with scores of 0.45 to 0.6, after the world had removed their vehicles. They also placed false priority requests. On six intersections of seed 1:

| Lowest score | Pulses, of 1,090 | Priority requests, of 32 |
|---|---|---|
| 0.5 | 1,208 | 39 |
| 0.6 | 1,120 | 34 |
| **0.7** | 1,106 | 32 |
| 0.8 | 1,099 | 32 |

Presence calls keep 0.3, because there a miss is the greater harm.

## Large feeds

Reading every stop of a GTFS-realtime feed with 5,000 vehicles took 0.64 s, in a thread that competes with the controllers for the interpreter's lock. Reading stops on demand takes 0.11 s.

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

## Measurements at 8e5d2e8b or earlier, from the manual

### Counts, crossings and queues

`python -m benchmarks.signal_measures --seed 2` gives the adapter both the results and the truth of nine intersections in the field world, for 400 s. The thresholds were chosen on seed 1.

| Measure | From the truth | From the results | Within 1 s of each other |
|---|---|---|---|
| Pulses, 37 m from the centre | 1,500 | 1,521 | 1,487 |
| Stop line crossings, as for red-light entries | 1,648 | 1,632 | 1,624 |
| Priority requests | 23 | 24 | 18 |

Of 7,240 queue lengths above zero, 96% are within 2 m. In 2% of all samples, the length is unknown.

### The event log

`python -m benchmarks.signal_log LOG.parquet` replays the phases of a real controller's log through the adapter's polls. The log is the two-hour sample of the `atspm` package, with 3,086 phase events.

| Mean round trip, loss each way | Events found | Mean error | Largest error |
|---|---|---|---|
| 2 ms, none | 3,072 | 0.002 s | 0.1 s |
| 40 ms, 2% | 3,072 | 0.011 s | 0.1 s |

The others precede the first poll, or follow an event that the real log itself lacks. With the second row's phases, `atspm` finds the same five split failures and 276 of 277 terminations.
Its share of arrivals on green is the same in 31 of 32 bins.

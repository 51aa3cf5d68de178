# Missed and false road users after the changes to association

The changes are those to [a neighbour's lanes](bug-neighbours-lane-joined.md), [near-side boxes](bug-near-side-of-long-vehicles.md), [echoes](bug-weak-radar-ghosts-published.md#the-velocity-of-an-echo)
and [weak standing road users](bug-cluttered-sensor-never-confirms-waiting-car.md). The second column also has the concurrent changes to the agent and to calibration. Each cell is one run.

| Measure | Required | 92a1e520 | cd0fab37 |
|---|---|---|---|
| Layouts 7000 to 7047: confident road users absent, in all and in the worst one | 1%, 5% | 0.00, 0.0 | 0.00, 0.0 |
| The 32 without a fault: false per 100; covered road called unobserved | No more | 0.05; 1.67% | 0.05; 1.67% |
| The 7 with a turned sensor | | 3.6; 9.6% | 4.7; 3.8% |
| Field world, seeds 7101 to 7103: missed and false per 100; accuracy | 0.5, 1.5; 96 | 0.23, 0.65; 96.1 | 0.22, 0.65; 96.1 |
| Its false alarms per intersection-hour | | 30 | 34 |
| The 50 external scenes with correct surveys among seeds 7000 to 7063: error; collisions warned; false alarms an hour | 3%; 90%; 40 | 2.28; 95; 34 | 2.30; 95; 36 |
| Three recordings of `benchmarks.detection_recording` (K7): accuracy | 74.9 | 73.2, 83.5, 75.4 | **73.1**, 83.3, 75.6 |
| Their false objects per 100 | | 3.8, 4.1, 4.9 | 4.6, 4.6, 5.4 |
| PETS with a fit, three seeds: AP at 0.5 m | 97 | 94.4, 94.3, 93.9 | 97.6, **96.2, 96.0** |
| PETS without one, seeds 11 to 13: that AP; false per 100 | | 77.5; 29 | 77.2; 29 |
| Real junction cameras | No worse | Not measured, since we lack that recording | |
| Fusion's CPU time at e21cabbe, with `compact` and with `detections` | | 1, 1 | 1.00, 1.03 |

- The recordings' additional false objects come from the lower prior of transient sources.
- The rise with a turned sensor is mostly seed 7031, whose sensor is no longer flagged. It is the same just before these changes; [the cause](bug-slow-sensor-hidden-from-calibration.md) is older.
- I did not trace the gain of fitted PETS. An earlier revision had 96.7, so the fit probably varies that much.
- The hazard AP of the external scenes fell from 63.7 to 63.0.

## The same table at 3ba835f1, on new seeds

That revision has the changes for [gaps](bug-stale-slots-after-a-gap.md), [disjoint fields](bug-neighbours-in-disjoint-fields.md) and [radars without speeds](bug-radar-without-speeds-overwrites-bus.md). The first and the last were narrowed afterwards, and the table was not run again.

| Measure | Required | 3ba835f1 |
|---|---|---|
| Layouts 12300 to 12395: confident road users absent, in all and in the worst one | 1%, 5% | 0.00, 0.3 |
| The 57 without a fault: false per 100; covered road called unobserved | No more | 0.06; 3.15%. No older revision ran on these seeds. |
| The 12 with a turned sensor | | 2.75; 15% |
| Field world, seeds 12301 to 12304: missed and false per 100; accuracy | 0.5, 1.5; 96 | 0.33, 0.68; **95.8** |
| The same on the earlier seeds 11201 to 11204 | | 0.30, 0.59; 96.5 |
| The 50 external scenes with correct surveys among seeds 12300 to 12363: error; collisions warned; false alarms an hour | 3%; 90%; 40 | 2.3; 93; 16 |
| K7's recording: accuracy | 74.9 | **73.1** |
| Three new recordings of that kind, and release 0.3.0 on them | | 86.2, 90.0, 73.6; 85.1, 87.9, 73.6 |
| PETS with a fit, three seeds: AP at 0.5 m | 97 | 97.6, **96.2, 96.0** |
| Real junction cameras | No worse | Not measured, since we lack that recording |

619cc8bc has the same figures in the field world on these seeds, and is within 0.1 points of accuracy at 0.25 Mbit/s and with cut poles. So the miss of 96 comes from the seeds, and is no regression.

# An independent check of coverage, calibration and existence

A model that wrote none of the code ran these scenes on real processes: three nodes, one `polefuse pole --detections`
per pole, and `polefuse ntcip` with a mock controller. One run also had `polefuse mqtt` with Mosquitto, and `polefuse subscribe`.
The scenes are synthetic, with known truth. Poles stand at (±14, ±14) m and see up to 60 m, mostly at 10 Hz with 0.15 m of noise
and COCO names. Traffic is signalized and has no conflicts. Runs lasted 1 to 3 minutes, and most had a failover or a restart of all nodes.
Each count is from one run on a shared machine, so it shows that a fault exists, and is no rate. A frame is 100 ms.

## Findings

| Scene | Found at | There | 8723e83 | Afterwards |
|---|---|---|---|---|
| The only pole that sees a waiting pedestrian is killed. Earlier walkers there were seen by all poles. | a development commit before 81de03a3 | Her cell counts as observed, and the call ends after 6 s for good. | Not run | ec5b6bd1: the call holds, through a failover and a restart too. |
| A `person` waits 0.45 m beside a `bicycle`, or 1 m behind it | the same | No call in 354 and 440 of 440 frames | It does not read these names. | ec5b6bd1: a call in every frame. The bicycle alone now calls too. |
| The same at 0.45 m, as `pedestrian` and `cyclist` | the same | No call in 167 of 600 | 0 | Not run again |
| Half of the images label a waiting pedestrian a cyclist | f758ed1f | No call in 306 of 1,020, mostly without `alternative_class` | 20 | 717f05a7: 0 of 900 |
| One pole detects her in 35% of its images, at 0.6 | f758ed1f | No call in 171 of 1,020 | 0 | 717f05a7: 14 of 900, all after the failover |
| Two poles are doubtful, because one survey is 5 m off | ec5b6bd1 | False alarms in 103 of 450 results | 0 after 15 s in a 4 m scene | The change of d6b7b565: 0 of 600, in both scenes |
| One of three or four detectors writes only empty lists | before 81de03a3 | It is not named in 80 s, and the pedestrian whom it alone saw has no call. | The same | The change of d6b7b565: it is excluded after 3 to 5 s, and the call resumes. |
| All nodes restart while one of two doubtful poles is silent | ec5b6bd1 | The wrong pole is trusted, and a waiting car has no call in 69 frames. | Not run | Open, with an expected failure |
| A car hits a standing car that one of three poles reports at 0.6 | f758ed1f | 1 of 4 had no alarm, at a hazard score of 0.6 to 0.7. | 0 of 4 | Not fixed. 0 of 4 at 717f05a7, and 0 of 41 on the virtual clock, so it has no test. |

The first finding came from two changes that each passed their tests. Coverage indexed its trails by object ID modulo 512, and
the new IDs start each frame at a multiple of 768, so only about two objects had a trail. My first guess, that she stood on
the corner of four cells, was wrong; printing the IDs showed the cause.

A last run at 609f074f confirmed the fixes for the parked bicycle, the doubtful poles and the empty lists. After its failover, the pedestrian
of the 35% scene had no call in 17 frames, and the false detection at 0.45 below called in 117 of 350.

These have no test, and were not fixed when I last ran them:

- A fixed false detection at 0.6 in 70% of one pole's images calls constantly, as in 8723e83, although two other poles
  saw earlier walkers there. One at 0.45 rarely calls, but did in 204 of the 300 frames around and after a failover at 717f05a7. In 8723e83 it always calls.
- In the 5 s before a wrong survey is found, complete results have duplicates and up to 48 alarm frames.
- With one of two poles 1.9 m off, objects stay 0.95 m off, and `status` names neither.
- For two poles and a shift, `status` may call the correct pole misaligned, marked as ambiguous. `adopt-corrections` skips it. Naming
  it adopts it, and then all objects are 4 m off in complete results.
- While a neighbour was turned by 8°, `status` said at one time that a correct pole's image times vary by 0.14 s.
- Two correct poles with disjoint views became doubtful when pedestrians walked parallel paths in both, in lockstep. With random
  starts and speeds, 0 of 3 sites did in 2 minutes.

## What held

- Errors of 4 m (three poles), 8° and 400 ms were excluded within 6 s, and proposed to within 0.1 m, 0.2° and 10 ms. The
  proposals survived a failover. After `adopt-corrections` no road user was missed or false, and `status` had no fault after a restart of all nodes.
- A lone pole's knock of 12° was corrected at the cost of 20 missed positions, and reported.
- A standing pedestrian whom one of two to four poles reports at 0.55 to 0.7 kept her call for over a minute and through a failover.
- All 12 collisions that two poles saw had an alarm at least 1.3 s ahead.
- Random clutter at 0.55 to 0.7 gave 0 to 9 false objects per 150 frames, against 44 to 78 in 8723e83.
- With one of three poles killed, the vehicle zone kept following traffic. MQTT published `coverage` before `incomplete`, and `unavailable` during the restart.

## Not tried

Real detectors and controllers, feature tokens, KITTI and nuScenes names, `latency_s`, radar, several sensors on a pole, small budgets,
radio loss, the dashboard, the standby adapter, waits of over 3 minutes, and lateness.

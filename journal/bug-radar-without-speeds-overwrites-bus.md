# A radar without speeds turns a bus into a car

**Found by** a tester model, as a lead. Another found on real processes that such radars also hide a waiting pedestrian in a car, so that its zone never called.
It is fixed where a camera of the radar's own pole sees the road user, and otherwise open.

**How it shows.** A camera labels buses, and a radar calls them cars. With `radial_speed_m_s`, all scenes below publish a bus in at least 92% of the results.

**Cause.** A token without a speed counts as a camera's, whatever the sensor's name. Its label has a camera's weight, and on one pole the agent uploads only the higher-scoring of the two tokens.

**Fix.** Such a radar's `car` takes the class that a camera of its pole has reported within 0.6 s and 2 m, or 1 m for a pedestrian or cyclist, if each detection is the other's nearest (`pole/radar_labels.py`). Recordings pass through the same rule.

## Options

The figures in this section are those of a first gate, which [was too wide](#the-gate).

The share of objects that are a bus without `alternative_class`, in percent. The camera and the radar score 0.9 and 0.9, 0.7 and 0.95, and 0.55 and 0.99.

| Sensors | Before | The camera's label (chosen) | A speed derived from the radar's last 0.5 s |
|---|---|---|---|
| Both on one pole | 0, 0, 0 | 100, 100, 100 | 100, 0, 0 |
| Both on each of two poles | 0, 0, 0 | 100, 100, 100 | 100, 100, 100 |
| One pole, whose camera sees only 30 m | 22, 0, 0 | 45, 45, 45 | 99, 0, 0 |
| On different poles | 0, 0, 0 | 0, 0, 0 | 100, 0, 0 |
| Two further poles have only a radar | 0, 0, 0 | 0, 0, 0 | 98, 0, 0 |
| Twelve random sites with right labels: false, missed and over 1.5 m off, of 16,978 | 0, 0, 4 | 0, 0, 4 | 274, 14, 192 |

A derived speed makes the tokens a radar's, but fusion trusts it like a measured one.
On nine random sites whose radars call every motor vehicle a car, the chosen rule lowers the wrong classes from 1,210 to 0 of 9,620. With cameras that see 35 m and 15% of misses, they fall from 1,243 to 458.
If the radars call every road user a car, those figures are 5,362 to 22 and 6,239 to 1,299, and false objects fall from 275 to 179 and from 969 to 217.
Where the camera sees only pedestrians and cyclists, and the radar only cars, no class was wrong before or after.

An earlier attempt gave such a radar's `car` a lead of only 0.1, or 0.02, over `truck` and `bus`. Half of the scenes then published a bus, but every car that only the radar saw got the alternative `truck`, which calls zones for trucks.
A complete fix needs four more token groups, for a radar without a speed. Only three are free, so that changes the bundle's format.

**Cost.** A camera's wrong `truck` now prevails, as it does beside a radar with speeds.

## The gate

The first gate grew with the lag between the two images, by the class's top speed. A tester model found that it then reached the next lane: a car beside a cyclist or a truck took that class in 350 of 350 results, and a car and a bus swapped theirs. My random sites had not shown that.
With the fixed gate, the car is a car in all six of its scenes. But a moving road user gets no label from a camera that lags by more than its gate: a bus at 8 m/s is right with a camera at 5 Hz, and not at 2 Hz or with 0.35 s of latency.

| Radars call every road user a car; of 9,620 | No rule | Growing gate | Fixed gate |
|---|--:|--:|--:|
| Wrong classes, false objects | 5,362, 275 | 22, 179 | 107, 777 |
| With cameras that see 35 m, and 15% of misses | 6,239, 969 | 1,299, 217 | 1,525, 245 |

The additional false objects were not traced. Labels that alternate between images are the likely cause. Matching the radar's image of the camera's time, and following its tracks from there, was not tried.

**Tests.** `tests/pole/test_speedless_radars.py`. `test_radar_without_speeds_on_another_pole_leaves_a_bus_its_class` is an expected failure.

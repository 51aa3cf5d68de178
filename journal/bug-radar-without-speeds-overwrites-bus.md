# A radar without speeds turns a bus into a car

**Found by** a tester model, as a lead. Another found on real processes that such radars also hide a waiting pedestrian in a car, so that its zone never called.
It is fixed where a camera of the radar's own pole sees the road user, and otherwise open.

**How it shows.** A camera labels buses, and a radar calls them cars. With `radial_speed_m_s`, all scenes below publish a bus in at least 92% of the results.

**Cause.** A token without a speed counts as a camera's, whatever the sensor's name. Its label has a camera's weight, and on one pole the agent uploads only the higher-scoring of the two tokens.

**Fix.** Such a radar's `car` takes the class that a camera of its pole has reported there within 0.6 s, if each detection is the other's nearest (`pole/radar_labels.py`). Recordings pass through the same rule.

## Options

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

**Cost.** A camera's wrong `truck` now prevails, as it does beside a radar with speeds. With a slow camera, a car beside a moving bus can take its label for an image; those sites showed no effect of that.

**Tests.** `tests/pole/test_speedless_radars.py`. `test_radar_without_speeds_on_another_pole_leaves_a_bus_its_class` is an expected failure.

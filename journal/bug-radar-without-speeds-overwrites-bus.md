# A radar without speeds turns a bus into a car

**Found by** a tester model, as a lead. It is open.

**How it shows.** A camera labels buses, and a radar calls them cars. We tried the scores 0.9 and 0.9, 0.7 and 0.95, and 0.55 and 0.99, each on one pole, on two, with three radars, and with a camera of short range.
With `radial_speed_m_s`, all 12 scenes publish a bus in at least 92% of the results. Without it, none does throughout, and 7 publish only a car, without `alternative_class`.

**Cause.** A token without a speed counts as a camera's, whatever the sensor's name. Its label has a camera's weight, and on one pole the agent uploads only the higher-scoring of the two tokens.

**Attempt.** The agent gave such a radar's `car` a lead of only 0.1, or 0.02, over `truck` and `bus`. Six scenes then published a bus throughout. The other six stayed cars, since the camera's token is not uploaded, and every car that only the radar saw got the alternative `truck`, which calls zones for trucks. It was not kept.
A fix needs four more token groups, for a radar without a speed. Only three are free, so that changes the bundle's format.

**Test.** `test_radar_without_speeds_leaves_a_bus_its_class`, an expected failure.

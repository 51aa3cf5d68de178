# What the observed area rests on

**Problem.** Five reproductions had one cause: [the maps](unobserved-area.md) recorded that some pole had once reported something, and kept claiming that ground
after the sensor, the pose or the declaration had changed, or although the something was rain.

**Decision.** A cell's history of eight observations only refutes coverage. A separate mask of witnesses establishes it. A pole's witness bits are valid for one run of its agent,
one revision of its declaration and one pose, and replicas merge them only if these agree. The rejected options below were reasoned about, not built.

| Question | Option | Verdict |
|---|---|---|
| What to forget | The pole's bit in the histories | Rejected. An entry without the bit reads as a miss, so a later fault of another pole would hatch ground that this one sees. |
| | A separate mask | Chosen. It takes one byte per cell, beside eight. |
| When | When the names of the sensors change | Rejected. A camera that is replaced or aimed anew keeps its name. |
| | When traffic stops appearing | Rejected. It cannot be told from a closed lane or a night. |
| | With each boot ID | It would also forget at each change of key. So an agent now keeps the low 24 bits of its boot ID for its whole run, and those count. |
| Clutter | Require two poles, or a long life | Rejected. Two poles' drops coincide now and then, claims only accumulate, and a reflection lasts. |
| | Ignore objects that never move | Rejected. A waiting pedestrian must still refute another pole's declaration. |
| | Require 4 m of travel for a witness | Chosen. The cells of those first metres are credited afterwards, so a view loses no edge. |
| Declarations | Every pole declares, and an unknown one observes nothing | Rejected. Older agents never would, and each start would wait for a round of up to 60 s. |
| | Replicas exchange all fragments every 3 s | Chosen. The owner also completes a declaration from fragments that went to a standby. |

## Measurements

| `benchmarks.sensor_layouts`, seeds 2000 to 2047, percent | Before | After |
|---|--:|--:|
| 37 layouts without a fault: covered road that is called unobserved | 1.44 | 1.46 |
| The same: hidden road users where the result claims to observe | 2.19 | 2.08 |
| 6 with a knock: covered road that is called unobserved | 2.27 | 2.57 |
| The same: hidden road users where the result claims to observe | 18.70 | 1.99 |

The first row rose in four layouts, by up to 0.4 points. The guess was that pedestrians need 3 s to travel 4 m, but 2 m in ten frames recovered only 0.1 of 0.9 points in three of them.
It also let rain claim 3 of 81 blocks in one of four runs of ten minutes, and 1.5 m in 12 frames claimed 4. With 4 m it claimed none. So the rest was probably vouched for by objects that never moved.

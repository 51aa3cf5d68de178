# Learned coverage is lost at a restart (open)

**Found** by a developer model, among [the claims without a test](calibration-rows.md#the-claims-without-a-test). Observed ground is called unobserved until its next road user, so zones call needlessly. Declared fields prevent it.

**An agent's restart.** A camera that is replaced or aimed anew keeps its name, and on an empty road it sends what the old one did. No rule can therefore pass `learned_coverage` for agents and be safe for such a camera.

| Prototype | The test's lane after the restart | Results that claim a lane whose camera was removed at the restart |
|---|---|--:|
| Today: a new run removes the pole's witnesses | Unobserved | 0 of 200 |
| Witnesses outlast a run | Observed | 200 of 200 |

**A restart of all replicas.** This half can be fixed. A prototype that merged a snapshot from before the restart made the lane observed again, and snapshots already name the runs and poses for which they hold. It needs a place on disk, and was not shipped:

| Place | Verdict |
|---|---|
| Plans, which the vote log keeps | A snapshot has 1.0 to 1.3 kB in three layouts, and its witnesses alone 160 to 210 bytes. Every frame would write that for every intersection. |
| The unobserved area of the newest saved result | It names no runs, so a power cut that restarts the agents too would give the second row above. |
| A file of its own | The right place. It is a new stored format, with its own rules for moves and restores, for an error on the safe side. Not built. |

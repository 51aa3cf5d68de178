# The centre in a hint ignored calibration, and confused agents of 0.2.0

**Found by** a tester model. After an uplink outage at 0.3 Mbit/s, complete results lacked 15% of the cars that only a pole with a corrected heading saw.
By reading, it also found that agents of 0.2.0 took the centre for the priorities of four tokens.

**Cause.** Both are regressions of [the omission fix](bug-complete-results-flagged-incomplete.md). The centre came from the surveyed pose, so the pole neither refreshed nor reported objects that seemed far from it. The hint's header grew by two bytes for every agent.

**Fix.** The centre comes from fusion's estimated pose. Agents of protocol 3 get their own header.

**Cost.** A few array operations per plan, which were not timed. Standing grants are renewed when a centre has moved by 1 m.

**Tests.** `tests/planner/test_centres.py`.

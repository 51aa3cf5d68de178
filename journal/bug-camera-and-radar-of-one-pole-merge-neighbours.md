# A pedestrian in a pole's camera and a cyclist in its radar merge

**Found by** a tester model, on real processes, at 1.1 to 1.5 m.

**Cause,** from reading the code. Labels and mean residuals are kept per pole, so the two sensors look like one that alternates its label.

**Still open,** without an attempt: known issue `disjoint_sensors`.

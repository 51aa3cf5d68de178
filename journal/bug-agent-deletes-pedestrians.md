# The agent deleted pedestrians who were on no vehicle

**Found by** a tester model, on real processes. A person 1 m before a pickup or 1.5 m before a minibus, and one 2 m behind a parked bicycle or motorcycle, was absent from all of 440 and 640 results, on observed ground.

**Causes.** Without `length_m`, a truck covered 8 m and a bus 12 m; fusion had made [the same mistake](bug-vehicle-deleted-beside-van.md). And any `person` up to 8% of the range behind a two-wheeler was its rider, because feet on pedals project beyond it.

**Fix.** A body of unknown length covers only the shortest of its class. The allowance for feet on pedals ends once the two-wheeler has stood for a second, since a waiting rider has a foot on the ground.
One image cannot tell that case from a parked bicycle, so the agent keeps 1.5 s of each sensor's two-wheelers. The tester's scenes then missed nobody in 540 results each.

**Cost.** A detected driver at the end of a long bus without `length_m` now reaches fusion. A waiting rider whose feet are hidden can also be listed as a pedestrian; such a cyclist already placed a pedestrian call.
A person who stays behind a moving two-wheeler is still taken for its rider.

**Tests.** `tests/pole/test_labels.py`.

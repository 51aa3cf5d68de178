# The agent deleted pedestrians who were on no vehicle

**Found by** a tester model, on real processes. A person 1 m before a pickup or 1.5 m before a minibus, and one 2 m behind a parked bicycle or motorcycle, was absent from all of 440 and 640 results, on observed ground.

**Causes.** Without `length_m`, a truck covered 8 m and a bus 12 m; fusion had made [the same mistake](bug-vehicle-deleted-beside-van.md). And any `person` up to 8% of the range behind a two-wheeler was its rider, because feet on pedals project beyond it.

**Fix.** One image cannot tell these cases from a driver or a rider, so the agent follows each sensor's vehicles. One that has stood for 1.2 s covers only the shortest body of its class, and the people whom it has carried for 2.5 m.
Its rider has a foot on the ground, so the allowance for pedals ends too. The tester's scenes then missed nobody.

**The first fix made two new bugs,** which another tester model found within ten minutes. It shortened moving bodies too, so the driver of a full-size bus was a pedestrian, with an alarm in 273 of 550 results.
And it called a bicycle standing if any bicycle had recently been near its position, so five cyclists in file gave 997 false pedestrians. We had changed a test that showed the first, because we took its case for the bug. That test is restored.

**Cost.** A person at the end of a short vehicle is still absent until it has stood for about 2 s. The driver of a long one that has not moved since it came into view is a pedestrian, and so is a waiting rider whose feet are hidden.

**Tests.** `tests/pole/test_labels.py`.

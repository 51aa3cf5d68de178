# A restart made covered ground observed again

**Found by** a tester model, on real processes. A green textured cover was withdrawn. After the agent restarted under it, a hidden person was absent from 100 of 100 complete results, on observed ground. Now 0.

**Cause.** `GrainMonitor` finds a change from its recent images, and took its first image for the usual one. A cover that arrived while the agent was down was missed for the same reason.

**Fix.** The first image is compared with the snapshot's colours. How much of the snapshot's grain should remain is taken from the plain ground whose colour is unchanged, so a start at night withdraws nothing.
Saving the monitor's state was the alternative. That needs a file per camera, and leaves the same question for a state that is hours old. [The measurements](hidden-ground.md#starts-and-sway).

**A regression.** A second tester model restarted an agent on a road of which half was wet, and its observed share fell from 0.62 to 0.29. At a start, an area is now no cover if it still shows three cells of the snapshot's markings. The share stays 0.62, and the benchmark finds 78 of 240 covers at a start instead of 79.

**Cost.** Ground without markings that has changed both its colour and its grain since the snapshot, as by rain or repaving, is unobserved after a start. That lasts until it looks like the snapshot again, or traffic has been detected on most of it.

**Tests.** `test_textured_cover_that_precedes_the_start` and `test_wet_road_with_markings` in `tests/camera/test_covers.py`.

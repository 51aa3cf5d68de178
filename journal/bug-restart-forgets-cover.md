# A restart made covered ground observed again

**Found by** a tester model, on real processes. A green textured cover was withdrawn. After the agent restarted under it, a hidden person was absent from 100 of 100 complete results, on observed ground. Now 0.

**Cause.** `GrainMonitor` finds a change from its recent images, and took its first image for the usual one. A cover that arrived while the agent was down was missed for the same reason.

**Fix.** The first image is compared with the snapshot's colours. How much of the snapshot's grain should remain is taken from the plain ground whose colour is unchanged, so a start at night withdraws nothing.
Saving the monitor's state was the alternative. That needs a file per camera, and leaves the same question for a state that is hours old. [The measurements](hidden-ground.md#starts-and-sway).

**Cost.** Ground that has changed both its colour and its grain since the snapshot, as by repaving, is unobserved after each start, until road users are detected there or there is a new snapshot.

**Test.** `test_textured_cover_that_precedes_the_start` in `tests/camera/test_covers.py`.

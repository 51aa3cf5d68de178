# With a node down, a result mixed the geometry of two revisions

This covers `survey-half-applied-node-down` and `operator-moved-pole-empty-road`, which tester models found on real clusters.

**How it showed.** A survey moved an intersection's poles and centre alike while a standby was down. Every object was displaced by
the shift, and with 80 m the road was empty. A pole that was moved to another intersection stayed evidence for its old one, which
then published an empty road.

**Cause.** A new epoch waits for every member, so poses were adopted early, without one. Centres and the membership of poles were not.

**Fix.** An intersection whose centre moves keeps its whole geometry until the epoch. The first fix adopted centres early with the poses,
but then no reader can know which centre a result refers to: see [mqtt-moved-centre](bug-mqtt-moved-centre.md). The uploads of a pole that has
left its intersection are ignored. It joins the new one with the epoch, like an added pole.

The test showed a second defect, with all nodes up. Objects that are carried into a new layout kept their ground position, so after
a survey that moves poles and centre alike, each had a false copy for some frames. They now move with the median of the poles.

The first attempt looked up the settings of the last result when it was decided. The next frame's pipeline is chosen before that, so
one frame was attributed to the wrong geometry. A replica now records the settings of its own proposals. Replicas can still adopt a
pose at different frames, so a takeover in that interval can seed objects at the old offset.

**Tests.** Three in `tests/sector/test_maintenance.py`, from `test_survey_that_moves_poles_and_centre_alike_moves_no_object` on.
They failed before the fix. **Cost:** with a node down, a pose waits if its intersection's centre moves too.

# A new survey of one pole displaced the road users that another pole saw

**Found by** a tester, a model, on real processes.

**Symptom.** `move-pole` moved one of two poles by 6 m. A car and a pedestrian that only the other pole saw jumped by 3 m for 0.6 s,
without `is_incomplete`, and the pedestrian got a new ID.

**Cause.** All objects of an intersection were shifted by the median displacement of its poles, whichever pole saw them. Headings were
ignored, so the objects of a pole with a corrected heading stayed behind as false objects.

**Fix.** The owner takes each object's poles from its previous fusion. It moves and turns the object from such a pole's old calibrated pose to its
new one. Of several poles, it follows the one nearest to the intersection's default shift. That default, which also applies where the
poles are unknown, is the displacement of a majority of poles that move together, or else the smallest one. It is never an average.

A first version read a slot's links beyond `link_count`, so every object seemed to be seen by pole 0, and 7 of 9 test cases still failed.

**Cost.** One pass in Python over the sector's objects, in the frame in which the layout changes. It was not timed.

**Open.** Results do not state which poles saw an object. If the owner changes in that very frame, objects get the default shift, and those
that only the surveyed pole sees are briefly published at their old positions too.
`test_failover_at_a_survey_moves_the_objects_of_the_surveyed_pole` is expected to fail.

**Test.** `test_survey_moves_only_the_objects_of_its_poles` and `test_failover_at_a_survey_of_one_pole_does_not_move_the_objects_of_the_other`
in `tests/sector/test_maintenance.py`.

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

**At a failover.** Results do not state which poles saw an object. If the owner changed in that very frame, objects got the default shift, and stayed at their old positions for 2 s or more, in complete results.
If some pole moves differently from the default, the new owner now continues that intersection's objects with a score of at most 0.4. Tokens confirm those that are in place, and the results are incomplete as after a gap.
In 18 cases, none had false objects, instead of 13. The cost is 5 incomplete results that can lack any road user, or up to about 20 with cameras at 2 Hz.
`test_failover_at_a_survey_moves_the_objects_of_the_surveyed_pole` shows it.

**Test.** `test_survey_moves_only_the_objects_of_its_poles` and `test_failover_at_a_survey_of_one_pole_does_not_move_the_objects_of_the_other`
in `tests/sector/test_maintenance.py`.

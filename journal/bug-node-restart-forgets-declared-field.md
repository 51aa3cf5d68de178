# A restarted node forgot the declared fields

**Found** by a tester model. `perception/node-restart-forgets-declared-field`: 149 results claimed ground outside the declaration. Now 0 of 800.

**Cause.** Only the pole's slow round repaired a replica's memory, and the learned map vouched meanwhile. A restarted agent had the same gap.

**Fix.** Replicas exchange fragments with the maps. A pole whose declaration is known to be on its way observes nothing.

**Tests.** `test_restarted_owner_has_the_declarations` and `test_restarted_agent_observes_nothing` in `tests/sector/test_coverage_basis.py`.

**Cost.** Peer protocol 5. A declared pole is unobserved for some seconds after its agent restarts.

## After a restart of all replicas

The learned map still vouched until a pole's first fragment arrived, by the schedule for up to 23 s. Plans now list the poles whose sensors have all declared a field, and the vote log keeps the newest plan.
Such a pole observes nothing until its declaration arrives, or for 2 minutes if it has stopped declaring. The list holds compressed differences of pole IDs, since rows would not outlast a change of the layout.

**Test.** `test_declared_fields_hold_after_a_restart_of_all_nodes`, which was an expected failure.

**Cost.** Plan format 6, and about 20 bytes per plan for consecutive IDs.

# A restarted node forgot the declared fields

**Found** by a tester model. `perception/node-restart-forgets-declared-field`: 149 results claimed ground outside the declaration. Now 0 of 800.

**Cause.** Only the pole's slow round repaired a replica's memory, and the learned map vouched meanwhile. A restarted agent had the same gap.

**Fix.** Replicas exchange fragments with the maps. A pole whose declaration is known to be on its way observes nothing.

**Tests.** `test_restarted_owner_has_the_declarations` and `test_restarted_agent_observes_nothing` in `tests/sector/test_coverage_basis.py`.

**Cost.** Peer protocol 5. A declared pole is unobserved for some seconds after its agent restarts. After a restart of all replicas, the learned map still vouches until a pole's first fragment arrives: for 1 frame in one trial at the shortest hello period, and by the schedule for up to 23 s at the longest. That is open, as `declared_fields_hold`. The next step is a bit per declared pole in each plan, which the vote log keeps; the newest result is not loaded after such a restart.

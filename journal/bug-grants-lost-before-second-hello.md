# With a long hello period, a new pole lost a third of its grants

**Found by** a developer model, when a change of fusion made `test_host_names_leave_the_floor_of_grants_to_poles_that_use_ipv4` fail.

**Symptom.** At 0.1 Mbit/s, one intersection got one grant in three frames instead of two, in the first seconds after its poles had booted.

**Cause.** Replicas send grants in rotation, and each grant twice. Until a pole's second hello, only one of the three knows its address. All replicas sent a new pole's grants for about 1 s, but hellos can be 5 s apart.

**Fix.** All replicas send them for a whole hello period. Sites with the shortest period are unchanged.

**Test.** The test above.

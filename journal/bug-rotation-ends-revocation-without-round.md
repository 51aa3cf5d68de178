# A rotation ends a revocation that had no round

**Found by** a tester model, on real processes.

**Symptom.** `keys rotate-poles` wrote a valid key for a pole that had been revoked without a round. The bug came with 1271c4a.

**Cause.** The command selected its poles by the decided access list, which lacks such a revocation, and raised their generations to the lowest valid one.

**Fix.** It selects and checks them by the enforced access list, and only increments a generation. Only `keys add-pole` ends a revocation.

**Cost.** None.

**Test.** `test_rotation_keeps_a_revocation_without_a_round`.

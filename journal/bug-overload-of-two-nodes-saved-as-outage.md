# An overload of two nodes is partly saved as `outage`

**Found by** a tester model, on real processes.

**Symptom.** Two nodes kept under 10% of a core for 5.5 s, six times, and all stayed connected. 3,425 outcomes were saved as `outage`.

**Likely cause.** `OverloadRecord.choose_abstain` considers only the proposer's own load, and the idle third member fills the missed frames.

**Open.** No fix was attempted. `test_overload_of_two_nodes_is_not_saved_as_an_outage` is expected to fail.

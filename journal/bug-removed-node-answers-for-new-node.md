# A removed node that still runs answers for the new node at its address

**Found by** a tester model, on real processes.

**Symptom.** `status` showed a node that had never run as ready. `keys rotate-root` encrypted its secrets for the removed node, and a move to it stalled.

**Cause.** Commands did not compare the ID in a status with that of the node that they had asked.

**Fix.** They do, and a node with another ID counts as down.

**Cost.** None.

**Test.** `test_removed_node_does_not_answer_for_the_new_node_at_its_address`.

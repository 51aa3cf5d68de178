# A new intersection's history holds the results of a forgotten one

**Found by** a tester model, on real processes.

**Symptom.** A restore with an old site directory forgot an intersection, and a new one got its ID. After an original volume had returned,
reads of the new intersection's earlier frames returned the results of the forgotten one.

**Cause.** The returning disk replaces the lost frames with their outcomes, and a read selects the row by ID alone.

**Open.** No fix was attempted, for lack of time. The same read is right if the forgotten intersection was added again, and only the names in
the given-up epochs tell the cases apart. Reserving the ID needs a record that an old site directory and new machines lack.

**Test.** `tests/known_issues/test_reused_intersection_ids.py`, an expected failure.

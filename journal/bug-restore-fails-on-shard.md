# A restore could not reserve IDs in a shard whose joined sector had had a removal

**Found by** a tester, a model, on real processes (a script of its own, at 36e8ef54).

**Symptom.** Every attempt ended with "joined_sectors does not match its intersections", and the whole site stayed down. Without such a removal the restore finished, but a joined sector's forgotten intersection was exported under the shard's first sector.

**Cause.** `reserve_ids` appended to the shard's lists, which are ordered by radio sector.

**Fix.** It reserves per radio sector, and merges them again.

**Cost.** None.

**Test.** `test_ids_stay_with_their_sector_of_a_shard`.

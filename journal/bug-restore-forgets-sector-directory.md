# A new sector started on the directory of one that a restore had forgotten

**Found by** a tester, a model, on real processes (`restore/forgotten-sector-directory`).

**Symptom.** `add-intersections` hung, and after the advised restore 31 of 31 frames of the new intersection had another one's objects.

**Cause.** The restore moved every directory to the new generation, but read only the sectors that the site named.

**Fix.** See [the merge of the epochs](restore-from-data.md). For sites that are already in this state, a new sector is refused while a node stores results under its ID.

**Cost.** None.

**Test.** `test_restore_takes_retention_sectors_and_members_from_the_data` in `tests/server/test_old_site_files.py`, and `test_new_sector_does_not_start_on_the_directory_of_a_forgotten_one`.

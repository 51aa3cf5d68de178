# `replace-node --destroyed` stalls if the node died before a new sector started

**Found by** a tester model, as a lead that the test below confirms.

**Symptom.** The command waited 120 s for a sector that had no history, and exited 1.

**Cause.** A sector starts only with all three members, so its bootstrap had failed. Only the step that adds a sector started it.

**Fix.** A step that replaces a member of a sector whose start was interrupted in this site directory now starts it, unless the site awaits a restore.

Another copy of the directory could not tell such a sector from one that has lost its data, and still timed out. A node now records in its cache directory the sectors whose addition it has seen as a member.
That directory would also hold the host record of a start, with which the node refuses a permit. So any command may send a permit if such a member runs.

**Cost.** One cache file and one status field. If both survivors have lost their cache directories too, the sector needs `site restore --without-data`.

**Tests.** `test_replacement_of_a_destroyed_member_starts_a_new_sector` and `test_replacement_starts_a_sector_that_another_directory_added`.

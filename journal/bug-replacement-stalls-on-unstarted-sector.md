# `replace-node --destroyed` stalls if the node died before a new sector started

**Found by** a tester model, as a lead that the test below confirms.

**Symptom.** The command waited 120 s for a sector that had no history, and exited 1.

**Cause.** A sector starts only with all three members, so its bootstrap had failed. Only the step that adds a sector started it.

**Fix.** A step that replaces a member of a sector whose start was interrupted in this site directory now starts it, unless the site awaits a restore.
Another copy of the directory cannot tell such a sector from one that has lost its data, so there the command still times out.

**Cost.** None.

**Test.** `test_replacement_of_a_destroyed_member_starts_a_new_sector`.

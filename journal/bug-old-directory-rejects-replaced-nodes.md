# An old site directory takes replaced nodes for removed ones

**Found by** a tester model, on real processes.

**Symptom.** After each server had been added again at its address, `site pull` in an older directory found no node, and `status` said to stop all three. It was a regression of e29d579.

**Cause.** The first contact compared the ID in each answer with the local site file, which may be outdated.

**Fix.** In the first contact, a node with another ID counts under its own ID if its site revision is later than the file's. All later requests compare the ID with the running site, as before.

**Cost.** None.

**Test.** `test_old_directory_learns_the_site_from_a_new_node_at_a_known_address`.

# A new sector is not archived after all servers are replaced

**Found by** a tester model, with `archive/replaced-servers-new-sector-not-archived`. The new sector was absent, with a lag of 41 s and no alert.

**Cause.** The client asked only its first URLs for the topology, and the lag covered only known shards.

**Fix.** `get_topology` remembers the nodes that it returns. The lag is at least the age of the topology, and leaves out shards that the site no longer has.

**Test.** `test_nodes_that_the_topology_names_are_asked_once_the_given_one_is_gone` in `tests/archive/test_follower.py`.

**Cost.** None.

# Two test workers chose the same ports

**Found by** a full CI run, in which one node could not listen.

**Cause.** `find_free_port` probed a block and released it. Seconds pass until a cluster's second node starts, and another worker could draw
the same block meanwhile.

**Fix.** It holds the block with `reserve_ports`, as the simulator does. **Cost.** Up to 256 descriptors in a test worker.

**Test.** `test_find_free_port_reserves_its_ports_before_a_node_listens` in `tests/simulation/test_ports.py`.

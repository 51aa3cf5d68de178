# Two test workers chose the same ports

**Found by** a full CI run, in which one node could not listen.

**Cause.** `find_free_port` probed a block and released it. Seconds pass until a cluster's second node starts, and another worker could draw
the same block meanwhile.

**Fix.** It holds the block with `reserve_ports`, as the simulator does. **Cost.** Up to 256 descriptors in a test worker.

**Test.** `test_find_free_port_reserves_its_ports_before_a_node_listens` in `tests/simulation/test_ports.py`.

## A launcher that exited before its nodes

`test_up_keeps_serving_after_a_node_is_killed` failed once on a loaded host, since a descendant still ran after the launcher's exit. The launcher killed each node's
process group, but waited only for its leader. It now waits for the whole group. The cause was read from the code; the failure did not repeat.

# simulate-load-crashes-on-added-node

**Found by** a tester model. `simulate load` ended with a `KeyError` when a replica moved to a node that was added during the run.

**Cause.** The radio process knew only the addresses in the site file, while the poles learn new replicas by radio.

**Fix.** The pole host passes on the address under which a pole knows such a node.

**Test.** `test_simulated_poles_reach_a_node_that_their_site_file_lacks`.

**Cost.** One more loopback message for each datagram to such a node. Only the simulator changes.

# Two moves that no repetition could finish

This covers `destroyed-targets-dead-node` and `zone-assignment-unfinished`, which a tester model found on sites with zones.

- After the loss of a zone with two nodes, `remove-node --destroyed` of either chose the other as the target, and was refused. Placement did not know which nodes were down. `remove-node` and `drain-node` now tell it, and it
  uses such a node only if no other may take the replica.
- `site apply` separated replicas only if the file had new zones, so after an interruption it exited 0 and left two replicas in one zone. It now also does so if the running site has such a sector.

`test_replicas_of_a_lost_zone_move_to_running_nodes` and `test_interrupted_assignment_of_zones_continues` in `tests/config/test_zones.py` show them. A placement around a dead node can be less even, until `rebalance`.

# An unfinished move made later removals invalid

This covers `repeated-remove-node-refused` and `destroyed-mid-move-refused`, which a tester model found. After an interrupted move, `remove-node` and `replace-node` exited 2 with "replicas names unknown node" or
"node 0 is used 2 times", also with `--destroyed`.

The target of a change inherited the running site's retiring replicas, and was validated with them, although the steps ignore them. They are now dropped first.

That would have exposed a lead of the same tester: `--destroyed` checked that the node was down only if one of its replicas had yet to move. It now refuses any node that answers and runs a replica.

`test_running_node_that_is_retiring_cannot_be_declared_destroyed` in `tests/server/test_unconfirmed_changes.py` shows the refusal and then the repeated removal. The fix costs nothing.

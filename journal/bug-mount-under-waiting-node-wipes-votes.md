# mount-under-waiting-node-wipes-votes

**Found by** a tester model, who followed "mount them and restart the nodes" with 25 s between the steps.

**Symptom.** All three nodes replaced the vote files on their real volumes with empty checkpoints. No
result reread, and no command helped.

**Cause.** Every file operation went by path. After the mount, a write failed as stale, and its retry
deleted whatever file now had that name. A replica without a history accepted a header of any history.

**Fix.** Three rules, none of which depends on how many nodes were unmounted:

- A replica opens its directory once and uses `dir_fd`, so it cannot touch another. A write whose
  directory is no longer at its path does not count, and the worker restarts.
- Before each checkpoint, and before a replica without a history appends, the vote log checks that both
  files start with a checkpoint that this run loaded or wrote. This covers files that are copied or moved
  into a running node's directory. A checkpoint with a wrong checksum is only damage, and is overwritten.
- The supervisor exits when its data directory is replaced, since its lock, its stored configuration and
  the `restored` marker belong to that directory. It checks every 0.5 s, and before it saves a change.

Holding the descriptor alone was rejected: the node would keep voting on a hidden directory that no
restart finds.

**Cost.** One more `stat` for a blocking write, and two small reads per checkpoint. A node that nothing
restarts stays down after a mount.

**Test.** `test_running_replica_changes_no_file_that_it_has_not_loaded` and
`test_node_stops_when_its_data_directory_is_replaced` in `tests/replication/test_replica_directory.py`.

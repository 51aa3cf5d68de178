# change-with-node-down-hangs

**Found by** the cluster tests and by a tester model, before it was released. With one node down, every change of a sector took effect, but its
command waited 120 s, exited 1, and wrote no files for new poles.

**Cause.** Since two members can decide an epoch, a single unreachable member is no obstacle. The list of pending work still awaited it.

**Fix.** Both lists come from `ClusterView.list_down_members`: a command awaits an unreachable node only if the sector cannot change without it.

The same happened with a member that was cut off from its peers while its API answered. A command no longer awaits that one either.

**Tests.** `test_other_change_does_not_wait_for_a_member_that_is_cut_off`, `test_node_that_was_down_fetches_the_new_budget` and `test_rollout_completes_although_a_node_dies_during_the_command` failed without it.

**Cost.** None.

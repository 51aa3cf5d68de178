# After a blackout that costs one disk, two nodes wait for the third (open)

**Found by** a tester, a model, on real processes.

**Symptom.** All nodes and poles restart. One node has an empty disk, and one stays down. No result is served until it returns, and `site restore` is refused meanwhile.

**Cause.** One peer confirms an empty disk only if the group's clock is confirmed, which rebooted poles cannot do.

**Why the nodes cannot resume by themselves.** In another run, the intact node was cut off before the blackout, the other two kept serving, and both clocks restart behind
those frames. Both running nodes and all poles have the same state in the two runs. Resuming would give delivered frames a second outcome in the second, which the
compound schedules of `draw_slow_clocks` play.

**Remedy.** `status` named `site restore`, which needs every member. It now names `site replace-node --destroyed`, and the manual has the steps. On real processes,
results resumed with that command, `site restore` and its repetition exited 0, and results from before the blackout reread identically.
`test_status_names_the_command_that_ends_the_wait_after_a_blackout` covers both. If the node has lost its cache directory too, the
[vote on the change](../docs/operate/site-changes.md) needs an answer from the third address.

**Not attempted.** `site restore` could confirm the clock by the administrator's while a node is down.

**Test.** `test_two_nodes_resume_after_a_blackout_that_costs_one_disk` is expected to fail.

# Four test failures that were seen once under load

| Failure | Finding |
|---|---|
| A `gap` event in `test_up_keeps_serving_after_a_node_is_killed` | Reproduced, with the whole cluster on one core beside 14 busy loops, in one of three runs. The frames around the gaps took 760 to 1,060 ms, and a live stream skips a frame that is still unknown after 800 ms. With 3 and 9 loops, the slowest took 352 and 622 ms, and six runs had no gap. |
| The worker of `test_paused_worker_gets_the_changes_when_it_resumes` had vanished | Only the supervisor kills a worker, after 15 s without a report, so the command during the pause had taken that long. That is the documented behaviour. |
| `test_power_loss_of_all_nodes_loses_results_only_without_o_dsync[False]` | Not reproduced. It needs three nodes to restart and notice their loss within 5 s of wall time, which [a starved host has missed before](test-tiers.md#ci). |
| A node of `test_backup_coverage.py` got SIGKILL | Not explained. No code of the product signals a supervisor, and the host has had no kill for lack of memory. It has only 32,768 process IDs and ran other test suites, so a stale ID is possible. |

No checker had looked for gaps in the stream of one replica: `check_deadlines` takes each frame's first delivery from any of them. `check_stream_gaps` now fails a schedule with a single fault if a healthy member skips a frame.

# A node fault during an overload is late (K27)

**Partly fixed.** A fault is now on time if shedding has drained the survivors' queues. Among workers that stay busy, it is still late.

**Found by** the project's audit, and by a tester model on real processes (`known-27-fault-during-overload`). Three nodes shared a core
and shed frames. Each of eight pauses of the primary made 4 to 7 frames late. So did a pause 4 s after the CPU time had returned.

**Cause.** An overloaded worker assumed a backlog, also if it was nearly idle:

- It postponed takeovers and requests for a third vote by 250 ms.
- It waited for any owner that had sent a message in the last 400 ms.
- After a frame without messages, it assumed that it could not receive, and started no round. A shed frame is sent early, so that is usual.

**Fix.** `WorkerLoad.has_slack` holds below a utilization of 0.6, after 500 ms without a late decision. The worker then takes over and
hedges in time for the deadline. An overloaded member also no longer waits for an owner that has missed a frame and is silent.
Only timeouts of overloaded workers changed, so the register and its models did not.

| | Before | After |
|---|---|---|
| Idle sector replicas that are held in an overload: runs with a late frame, of 108 kills and one-way partitions | 60 | 0 |
| The same for 320 single-fault register schedules | 120 | 0 |
| Real processes at 0.9 times the capacity: late frames in 12 pauses of the primary | 64 | 30 |
| Pauses without a late frame | 0 | 4 |
| Late frames and results in the 600 frames between those pauses | 83 and 398 | 55 and 291 |
| `SharedWorkers` at a cost factor of 2: late frames of 60 after a kill | 28 to 31 | 30 to 32 |

The real figures are from two pairs of simultaneous runs on a busy host, and vary widely.

**Cost.** An overloaded sector can serve fewer results, as above. In 11 of the 320 schedules, the fault cost more blank frames than the
checker allows outside an overload, five or six instead of four in those that were read.

**Tests.** `test_owner_that_dies_during_an_overload_is_replaced_on_time` and `test_one_way_partition_during_an_overload_makes_nothing_late`
in `tests/sector/test_shedding.py`. `test_node_fault_among_overloaded_workers_is_on_time` in `tests/known_issues/test_deadline.py` shows the rest.

## Attempts at the rest

| Attempt | Result |
|---|---|
| Punctual takeovers at any utilization | 15 to 22 late of 60 in `SharedWorkers`. On real processes, 33 late frames in the pauses against 59, but 130 between them against 55. The likely cause is takeovers from working owners. |
| Slack measured by recent frame durations and heartbeat queues | The measurements are stale at the onset, and the fault itself raises them. 13 of 320 schedules were late, and so were 19 of 300 frames at a cost factor of 2.6. |
| Shed all frames for 200 ms after any decision that left no time for a takeover, with [early abstains](bug-known-26-overload-collapse.md) | 1 to 13 late of 60. But results fell from 72% to 28% at a cost factor of 2, and at 1.4 a failover that had been complete abstained in half of its frames. |

The last row suggests the price of a full fix: an overloaded worker must keep the capacity for a takeover free. Applying that rule only
to workers that are already overloaded was not tried. It would probably conflict with the shares that `test_overloaded_workers_abstain_on_time_for_the_excess` requires.

[A later change](overload-control.md) gives takeovers a fixed latest start in an overload, and defers fusions while a peer is silent.

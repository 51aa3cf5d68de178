# An overload of two nodes is partly saved as `outage`

**Fixed,** except for single frames, and for the opposite error in a brief pause.

**Found by** a tester model, on real processes.

**Symptom.** Two nodes kept under 10% of a core for 5.5 s, six times, and all stayed connected. 3,425 outcomes were saved as `outage`.

**Causes.** `OverloadRecord.choose_abstain` considered only the proposer's own load, and the idle third member filled the missed frames.
An overloaded worker also took its own backlog for a pause or a partition, because its heartbeats were over 2 s apart.

**Fix.** Each `Promise` carries the range of frames that the acceptor's load may have cost, and every quorum has one of the two overloaded members.
The range only selects the reason of a value that the proposer is free to choose, so the register and its models are unchanged. A pause is now
1.2 s without any input, and a busy worker's timeout for its peers grows with the interval of its own heartbeats.

| Attempt | Frames saved as `outage` in eight `SharedWorkers` overloads | Outcomes on real processes, of about 12,900 |
|---|--:|--:|
| None | 1,146 | 1,775 and 3,425, in the tester's runs |
| A congestion flag in heartbeats, which wait in the same queues | 237 | |
| The range in promises, and a pause after 0.4 s without input | 0 | 4,925: real workers had gaps of 0.85 s |
| A pause after 1.2 s | | 50 |
| An overdue heartbeat of its own also shows a queue (chosen) | | 25, which is one frame |

The tester's script allows none, so it still fails. In the traced run with 50, no voter had yet measured a queue, 1.5 s into an overload.

**Cost, and what is open.** A worker cannot tell a pause of under 1.2 s from a wait for CPU time. That would need the scheduler's accounting.
Such a pause of two nodes was already saved partly as `overload`, and now more of it is. The cells count `overload` and `outage` frames.

| Pause of two nodes | Before | After |
|---|---|---|
| 0.6 s | 31, 4 | 35, 0 |
| 1.0 s | 37, 32 | 69, 0 |
| 1.4 s | 27, 38 | 7, 58 |
| 2.0 s | 4, 62 | 4, 62 |

**Tests.** `test_overload_of_two_nodes_is_not_saved_as_an_outage` and `test_pause_of_two_busy_nodes_is_saved_as_an_outage` in
`tests/sector/test_shedding.py`. `test_brief_pause_of_two_nodes_is_not_saved_as_an_overload` is expected to fail.

## The brief pause, fixed later

The worker now reads the scheduler's accounting: its own CPU time, its time in the run queue, and steal. A gap of over 300 ms between inputs in which it was runnable for less than
half of the time is a pause. That alone left most such frames as `overload`: the backlog after a pause is a true overload, which the third member also reported for the frames before it.
Promises now carry the latest pause, and a frame that overlaps one is an `outage`, also in a late proposal. Not counting the pause as utilization changed little, and broke a test of saturation.
That costs two small reads per worker in each frame period. Single frames at the onset of an extreme overload can still be saved as `outage`.

## The first frame, fixed later

In virtual time, 1 of 18 slowdowns of two or three nodes by 25 to 60 times saved its first frame as `outage`. The voter promised 500 ms into the overload, before its smoothed utilization or a heartbeat showed anything.
One interval of which over 60% was taken now counts as busy, and none of the 18 did. A single saturated interval would not do, because the work after a stall of two disks fills one too.
The test is `test_first_frame_of_an_extreme_overload_is_not_saved_as_an_outage`.

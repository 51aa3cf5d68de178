# Tracing frames

## Problem

A late frame left only a count in a histogram. Finding its cause took a rerun with instrumentation.

## Options

| Option | Verdict |
|---|---|
| Log each slow frame | A replica does not know that a peer's frame was slow, and an overload would multiply the logging. |
| Store the times in the decided value | It would survive restarts, but it lacks everything after the proposal, and the view of an owner that lost the frame. |
| A ring of packed records on each replica, merged by the command (chosen) | An hour takes 2.4 MB per replica. Writing the records took 0.06 of 25 ms in a profile. |

The price is that a killed owner takes its stage times with it. The command then says so.

## What it found

Its first runs showed that a new owner planned its closes at 90 to 109 ms instead of 35 for several
frames after a takeover. The command had named no cause for those frames, because they closed as
planned, so a late planned close is now a cause of its own.

## CPU steal

With 60% of each node's core taken by a real-time process, all data on a tmpfs and no network fault,
86 slow frames blamed the uploads 47 times, the network 41 times and a disk 3 times. Every stage is
elapsed time, and the timer lag shows a wait only if a timer was due.

Each record now has the worker's wait for a core since the frame's capture: its run-queue time from
`/proc/self/schedstat`, plus the steal time of its cores from `/proc/stat`. That wait is the cause if it
explains half of a stage's delay. In one repeat of the run, on cores that a compilation shared,
none of 100 frames blamed a disk, and the most frequent causes of all four stages were that wait.
Frames that abstained for lack of uploads still say so. Steal by a hypervisor was tested only with a written `/proc/stat`.

Comparing CPU time with elapsed time was rejected: it cannot tell a wait for a core from a wait for
a peer. The cost is one read per published frame, and one of `/proc/stat` per worker every 50 ms at most.

`export --to` with the current frame had a similar false statement. All replicas answer 503 until
the frame is decided, which the command reported as an outage. It now asks again for 1 s.

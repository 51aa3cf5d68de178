# Playing a scenario in real and in virtual time

## Problem

Accuracy sweeps and the fault matrix need repeatable runs that no machine load can disturb. Deadline
and CPU figures need real processes. Two separate simulators would drift apart, and a slow or unfair
load generator would blame the service for its own lateness.

All figures are from a 32-core AMD EPYC VM that was running other jobs, and are single runs.

## What the two runtimes share

The pole fleet, the radio model, the fault schedule and the recorders perform no I/O. They run on a
timer queue that either jumps from timer to timer or follows the wall clock. Only the transport and
the way a fault is applied exist twice.

Sectors share nothing except node faults, so virtual sectors run in separate processes. An event on
`primary:S` must be resolved in sector S and applied to all. There were two options: simulate S
first and pass the resolved node on, or stop all sectors at each event. The first fails when two
events name different sectors, since each then depends on the other. With the barrier, a test shows
that the records are equal for one and for two processes.

The virtual runtime does not model sectors competing for a worker. It gave a worst latency of 192 ms
after a takeover where real processes gave 204 to 224 ms, so it shows that the protocol is right,
not that a machine is large enough.

## The load generator caused deadline misses

| Symptom | Cause | Change | Before | After |
|---|---|---|---|---|
| Pole lag with one sector, p50 | One process quantized 100 views at the capture instant, which real poles do in parallel | Agents get their views 15 to 45 ms early, and still send at their granted offsets | 19 ms | 5 to 9 ms |
| Subscriber lag on two cores, p99, with 35% of them idle | Each node was a session, and Linux's autogroup scheduler gives every session an equal share. All load processes shared one share with the rest of their session. | Nodes lead process groups in the launcher's session | 77 ms, invalid | 33 ms, passed |
| Misses at 200 intersections on 12 cores | The same | The same | 2,331 of 40,000 | 0 of 30,000 |
| Subscriber lag with one sector, max | A Parquet row group took up to 63 ms | A writer thread | 70 ms | 21 ms |
| Misses of healthy subscribers after others had stalled | The process parsed the whole backlog at once | The backlog is timestamped at once and parsed after the run | 16 misses after a 10 s stall | 0 after a 30 s stall |
| The default run was invalid on two cores, without a miss | Pole lag counted the lateness of the early hand-over, which has 15 ms or more of slack | Lag is measured at captures and sends, and the world is computed between them | 55 ms at p99 | 12 ms |

The machine's load also fell between the two autogroup measurements, so they overstate that gain.

Wrong guesses:

- The lag on two cores looked like stolen CPU time. A sleeping probe on a neighbouring core was at
  most 6 ms late, which ruled that out.
- Moving only the load processes into the launcher's session left 1,226 misses of 30,000. It made
  their share smaller.
- To bound a stalled subscriber's backlog, its receive buffer was cut to 32 KiB after connecting.
  The connections then needed over a second to recover, and 38 outcomes were skipped. Reverted.
- Polling the sockets every 2 ms instead of 1 ms, with batched receives, took the radio from 23% to
  20% of a core. The profile is flat, and the load side was still at 0.66 cores per sector against a
  target of 0.5: pole host 0.36, radio 0.18, subscribers 0.12. [load-generator.md](load-generator.md)
  continues from there.

## Attachment looked like a dead link

Poles need up to three hello periods to attach, so they start before the warm-up. At first they had
no views until then. The owner saw its grants go unanswered, handed the sector over, and the planner
started from an estimate of total loss. A test that expected `primary:1` to be the replica of highest
priority found it. Poles now report empty roads while they attach.

## Restarts and power loss with real processes

Starting Python and loading the kernels takes seconds, which would make a restart within 300 ms
impossible to test. Forking nodes from the launcher is fast, but would put the simulated world into
their memory and their memory figures. The launcher instead keeps spare processes that have loaded
the kernels and wait for a node ID.

SIGKILL keeps the page cache, so it does not test fsync. Buffering writes in the node until the sync
would lose them on an `intact` restart too. The wrapper writes through, and marks each file's synced
size with a symbolic link; `power_loss` truncates to it, or to a random size beyond it.

## Cold start

Compiling the kernels in sequence took 114 s. Compiling the world, fusion, the planner and the codec
in four processes takes 56 s, or 79 s on two cores. Fusion is the longest group.

## Clocks of load machines

In one run on separate machines, two load machines measured median latencies of 112 and 193 ms from
the same servers, and one server's clock was 59 ms off. Poles follow the replica group's clock once
their own is clearly wrong, so captures and receipts must be timed on that clock as well. `simulate`
now finds the instant at which each node's HTTP `Date` header changes, and follows the median.

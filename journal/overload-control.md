# Keeping an overload on time

It replaces the share controller of [load-controller.md](load-controller.md), and the sweep of late frames. [A later entry](overload-results.md) restores the results that it cost.

**Problem.** In an overload, 1 to 10% of the outcomes were late for as long as it lasted, a node fault made about 20 frames late, and a backlog could sustain itself ([K55](bug-known-26-overload-collapse.md)).
We had assumed that the cost of an abstain caused all of that. Traces of every message of each late frame showed four other causes.

| Cause | Change |
|---|---|
| A fusion holds its replica's inputs. The vote on frame `f` arrived at 165 ms, and waited until 269 ms for the fusion of `f + 1`. | That fusion waits if it would make `f` late. |
| The controller let queues grow until decisions were late, and then cut too far. Between cuts it fused frames that left no time for a takeover. | The share follows the fused frames, the idle time and the lag of closes. It falls at a rate that the lag sets. Below 75%, a fusion must end by 155 ms. |
| A standby timed its takeover and its hedge by durations that included the owner's queue, and waited 400 ms for a dead owner that had "recently committed". Takeovers began at 430 to 530 ms. | Both have a fixed latest offset in an overload. When a peer falls silent, fusions wait, and the share is cut before its sectors arrive. |
| All three members took late frames over one by one, and preempted each other. | `BacklogFiller`: one member decides the backlog and the next frame in one round, whose abstain names it as the owner. |

No vote rule changed, and nothing is decided earlier than before, so the Spin models are unchanged. `register/two_frames` already lets a round cover any range.
A fifth of the schedules with several faults now have saturated workers, which propose most frames 100 ms early and start such rounds.

## Results in virtual time

`python -m benchmarks.overload_schedules --first-seed 553001 --repeats 3`, on seeds that no tuning used. Each cell is before, then after. The load is a multiple of the capacity of three workers.
Late frames are of 900 in the five seconds after the first, or of about 500 before and 600 after a kill. The target for results is 67, 53 and 40% at the three loads without a kill.

| Costs | Load | Late, first second | Late afterwards | Late after a kill | Results, % | Worst shard, % |
|---|--:|--:|--:|--:|--:|--:|
| `small` | 1.2 | 71, 59 | 5, 4 |  | 64, 64 | 38, 48 |
| `small` | 1.5 | 166, 164 | 43, 30 |  | 27, 20 | 19, 15 |
| `small` | 2.0 | 190, 190 | 555, 361 |  | 1, 1 | 0, 0 |
| `small` | 0.9 | 0, 0 | 0, 0 | 1, 1 | 100, 100 | 100, 100 |
| `small` | 1.3 | 104, 102 | 33, 1 | 76, 13 | 35, 25 | 21, 14 |
| `measured` | 1.2 | 22, 22 | 25, 4 |  | 75, 73 | 55, 55 |
| `measured` | 1.5 | 92, 85 | 42, 2 |  | 38, 38 | 32, 28 |
| `measured` | 2.0 | 166, 157 | 45, 13 |  | 10, 14 | 2, 6 |
| `measured` | 0.9 | 0, 0 | 0, 0 | 15, 3 | 100, 100 | 100, 100 |
| `measured` | 1.3 | 53, 57 | 22, 0 | 48, 9 | 52, 53 | 37, 40 |
| `large` | 1.2 | 18, 14 | 65, 8 |  | 59, 57 | 43, 49 |
| `large` | 1.5 | 37, 31 | 64, 1 |  | 35, 30 | 19, 11 |
| `large` | 2.0 | 85, 80 | 53, 2 |  | 17, 17 | 7, 8 |
| `large` | 0.9 | 4, 4 | 3, 2 | 31, 7 | 92, 90 | 86, 85 |
| `large` | 1.3 | 15, 14 | 32, 1 | 27, 2 | 43, 40 | 26, 24 |

No frame was saved as `outage`, and 94% or more had results 2 s after the overload. **Results are about 3 points lower than before,** and up to 13 after a kill.

Each change's own gain, on two to four of the seeds 1 to 4, which we tuned on:

| Change | Gain |
|---|---|
| The first three rows together, with the deferral for overdue frames below | Late frames after the first second, in the 14 cases other than `small 2.0`: 320 before, 13 after. At the fault: 138 before, 7 after. |
| Fusions wait for a silent peer, and the share is cut | Late frames at four faults: 22 to 5 with the `measured` costs, 45 to 25 with `small`. |
| The round for a backlog, with the three-frame lead below | `small 2.0`: 135 to 207 late frames of 600 instead of 382. It is the only case that reaches it. |

## Results on real processes

`benchmarks/cpu_faults.py` with 200 intersections, three nodes on a core each, and steal time on all three. The VM was shared, each row is one run, and several other runs were invalid because the load generator lagged.
The load is the workers' earlier CPU time over what was left to them.

| Version and load | Late, first second | Late afterwards | Results |
|---|--:|--:|--:|
| An intermediate version, 1.25, shards of two sectors | 40% | 0 | 19%, rising to 72% in 11 s |
| After, about 1; a node is killed, and returns empty after 8 s | 19% | 0.1%, at its return | 93%. Its return caused shedding, which ended 7 s after its restart. |
| Before, 1.5, shards of three sectors | 63% | 9.5%; 1,200 outcomes at a pause | 14% |
| After, 1.7, the same | 54% | 0.5%; 800 at the pause | 0.3% |
| After, 1.7, another seed | 46% | 6%; 625 at the pause | 12% |

In the last three rows, a fusion took 100 to 280 ms of wall time, so a result was on time only by chance. The new rules mostly refuse it, and that can leave a shard without results for seconds while its worker has idle time.

| Script | Before | After |
|---|---|---|
| `history/known-26-overload-collapse`, late of 2,500 | 2,500 | 2,500 |
| `history/known-27-fault-during-overload`, late outcomes in eight pauses | 100 to 175 in each, as first reported | 25 and 75 in two, and none in six, with a nearly final version. The overload alone still made 1 to 8 frames of 20 late. |

## Where an abstain's cost lies

`benchmarks/server_stages.py` with a forced share, at 300 intersections in shards of two sectors, before the other speed work of this release. Times are in ms per 25 intersections, for all three replicas.

| Stage | All fused | All shed |
|---|--:|--:|
| Uploads, fusion and grants | 3.24 | 0.19 |
| Hellos | 0.14 | 0.21 |
| Planning and proposing | 0.46 | 0.07 |
| Register and applying decisions | 0.95 | 0.55 |
| Peer messages and votes, with the disk threads | 1.56 | 0.52 |
| Publishing and traces | 0.52 | 0.22 |
| Event loop, dispatch, HTTP and periodic work | 1.66 | 1.01 |
| Total | 8.54 | 2.75 (32%) |

Only about half of the peer messages of a shed shard belong to rounds. The others are heartbeats and relayed hellos. One `dense` sector alone costs 48% when shed, because each node's periodic work then weighs more.
With no round at all, we estimate that 15% would remain for such shards, and 30% for that sector. **So an abstain cannot cost 10%, and the target of 80% of the capacity is missed at twice the load.**
It would take a shard that stops entirely for seconds: no heartbeats of its own, no hellos, and one message to subscribers for a range of future frames. That is a new API, and it serves abstains before their capture.

We trimmed what was cheap to trim, without measuring each alone. A shedding shard relays hellos once a second and has no timer for uploads. A saturated worker no longer builds a status whenever its readiness changes,
which took 8% of its time in a collapse. Disk threads had woken every millisecond to ask for the GIL while the loop waited for its core, which took 10%; that interval now grows with the slowdown.

## What failed

| Tried | Result |
|---|---|
| All three members defer their fusions while any frame is undecided at 150 to 170 ms | On every saturated worker, the deferred frames became overdue in turn, and 9% of the frames had results at 1.2 times the capacity. In an overload alone, it cost 7 points of results, and twelve faults made 58 frames late instead of 74. |
| Votes up to 300 ms before capture, the fence's whole margin, so that three frames share a round (`experiments/three_frame_lead.patch`) | A restarted member is a witness two frames later, so more frames read as lost after a restart of two members, which a dozen tests reject. We saw no gain in results, and a shed `dense` sector still cost 8.4 ms per frame, against 8.2. |
| The limit of 155 ms at any share | Workers whose frames all took 200 ms kept shedding. |
| A target utilization of 0.9 or 0.95 | Up to 6 points fewer results than with 1, and as many late frames. Admission already keeps frames on time. |
| Cut the plans to zero at the first backlog | They take eleven frames to rise again, so the first 2.5 s had no result. |
| A late timer alone makes a standby wait for a sending owner; the fixed hedge on any saturated worker | More abstains in bursts of steal time, and two late frames beside a slow survivor. Both now need an overload. |
| A backlog round by a member that has just resumed from a pause | It preempted its working peers for a second. |
| A saturated member fills past frames two at a time | Live rounds that a seal blocked used up that limit, so 2 of 1,500 schedules never converged. |
| Each member judges by its failure detector whose turn it is | With hops of 400 ms, each took the others for dead. |

## What stands in the way

- **Three nodes on an eighth of one core** (`history/known-26-overload-collapse`). With every frame shed beforehand, the workers needed 10.6 of the 12.4 ms per frame that the script left them, against 8.4 ms on a free core.
  Frames were late within 4 s even then. A hop takes 100 to 400 ms in that state, so no design with a round every few frames can be on time there. Faster fusion makes the script harsher, since it scales the CPU time by the full cost.
- **The frame in flight at a fault.** If its owner dies after 150 ms, the takeover ends up to 45 ms late. Asking both peers for every fused frame would cover it, at the price of a third write. We did not measure that.
- **The first second.** Uploads continue for up to eight frames, because poles hold window grants.
- **Fairness** holds among the shards of one worker. A worker that owns fewer shards sheds less, so shards differed by a factor of two on real processes.
- The two thresholds that [were fitted to the load tests](two-proofs.md) remain. They act below an overload, which this work left as it was.

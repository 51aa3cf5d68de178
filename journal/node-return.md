# Late frames when a node fails or returns

## Problem

The [audit](audit.md) found late results at almost every return of a node with `dense`, and sometimes
at a failover, on servers that were only 75% busy on average. Its guess was the history copy.

## Method

We wrapped each worker's callbacks to record wall time, CPU time and run-queue delay
(`/proc/thread-self/schedstat`), with every peer message, proposal, decision, disk batch and garbage
collection. The runs used three 2-core VMs, `dense`, 15% loss and herds. Faults were pauses, kills and
restarts. These VMs were faster than those of the audit, so most comparisons use 250 intersections.

## Causes

1. **The returning node is saturated, and got its sectors back at that moment.** It was 96 to 100% busy
   for one to two seconds, after a pause as well as after a restart, with page faults, history writes and
   TLS handshakes. Its first fusions took 33 ms instead of 7, so standbys took over and fused the same
   frames. Its new planners granted 221 kB instead of 150. The survivors, which the audit had
   suspected, rose by only 5 to 10 points.
2. **BBR stalled single commit links.** The one-way delay of one connection rose from 2 to 63 ms for
   190 ms, without a retransmission, and one link did so again 10.25 s later. That matches `PROBE_RTT`,
   which allows four packets per round trip: about 0.9 MB/s at the loaded round trip of 6 ms. A local
   tunnel mock had shown no difference. With Reno, the next run had no such episode.
3. **A takeover waited behind younger frames.** A worker ran one long timer per loop iteration, in the
   order in which they had become due. On a busy worker an iteration takes 10 to 25 ms, mostly for
   publishing, during which the tunnel preempts it at every packet. A takeover needed four iterations
   before its fusion, which began as late as 217 ms after capture.
4. **Shedding began after a frame was nearly late**, and its first abstains hit frames that had time.

Vote writes took about 1 ms, and no garbage collection appeared among the long delays.

## Changes

| Change | Reason |
|---|---|
| A member gets a sector back 3 to 5 s after it follows the live frames again, depending on the phase | Cause 1 |
| `ECONOMY` plans from a CPU share of 0.65 on any member | Cause 4; see [load-shedding.md](load-shedding.md#shedding-early) |
| The second and third takeover from one owner do not first drain the input | Cause 3 |

Runs of one group used the same VMs, seed and faults, one after the other. Each row is a single run, and
the hosts' speed drifts, so only large differences count.

| 250 intersections | Late | Abstains for overload or failover | Slowest |
|---|--:|--:|--:|
| Four faults in 60 s, with the history copy and TLS handshakes already paced | 211 | 900 | 337 ms |
| With the warm-up, and 70% of the uploads from a CPU share of 0.65 | 0 | 325 | 245 ms |
| With Reno, and no phase 1 for the frames that a returning node missed | 0 | 0 | 226 ms |
| Nine faults in 170 s, the same code | 125 | 702 | 339 ms |
| With standing grants in `ECONOMY`, the oldest frame first and the new shedder | 21 | 2 | 250 ms |
| With the third and the corrected first change of the next section | 25 | 0 | 255 ms |

The late frame of the last row was the third takeover from a node that paused seconds after `ECONOMY` had
ended: the mode had removed its own trigger. It now ends only below a share of 0.53.

Nine-fault runs with new seeds followed. Scripts on the servers injected the faults, so pauses and restarts
replaced the audit's partitions and slow disk. All runs were traced.

| Commit | Site | Late | Abstains for overload or failover | Slowest |
|---|---|--:|--:|--:|
| `82332c3` | `dense`, 200 | 0 | 0 | 204 ms |
| `12657bb` | `dense`, 250 | 125 | 0 | 303 ms |
| Just before `9169283` | The same seed | 0 | 0 | 208 ms |
| `9169283` | `compact`, 250 | 0 | 0 | 217 ms |
| `9169283` | `dense`, 225 | 100 | 25 | 287 ms |

The last failure is not fixed. Nine sectors put six replicas on one worker of the slowest VM, and three on
its other worker. That worker started takeovers up to 60 ms late, at three faults. Placement counts a standby
as 0.3 of a primary, but every replica publishes, and that took as long as an `ECONOMY` fusion.
A weight of 0.5 gives at most five replicas a worker for this site; it was not run.

## Frames without tokens

A takeover completes the owner's proposal if it finds one, and otherwise fuses what it has. Four
sequences published a frame without tokens although some replica had them.

| Sequence | Change |
|---|---|
| An owner that could send but not receive proposed an empty frame at 120 ms. | With no relay and under a quarter of its own uploads, it waits until 212 ms. A slow standby can miss the first limit, 172 ms. |
| A primary that restarted with an empty disk within 150 ms raced the standby, without the plan. | A replica that missed the plan waits 60 ms longer. |
| Just after the third member returned, uploads still went to the owner alone, and a standby took over from the slow owner. | Such a frame is left to a running owner until 300 ms. |
| An owner that had lost one link took all uploads, and then died. | That routing needs the remaining peer to miss the third member too. |

The audit's four isolated frames were not traced, but the run at 225 intersections had three like them. In the
two that we examined, the owner closed on time and had received no upload at all. Other sectors of that
load machine lost tokens at the same instant, and both servers retransmitted about 57 TCP segments in that second.
So the network between the simulated radio and the servers had stalled. With two receivers, the first change
above now waits for such uploads. An owner that is the only receiver, as these were, still closes by 120 ms.

## What failed

- **Fusing the oldest frame first.** Each loop iteration ran all short timers, and then the due fusion with the
  earliest capture. It was in use for the last two rows above, but never compared alone on the VMs. In the
  [queueing model](load-shedding.md#one-rule-for-skipping), the slowest frame of six kills was 194 to 230 ms
  against 207 to 244, and near saturation 260 to 364 against 239 to 353. In an overload, 9 to 29% of
  outcomes were late instead of 1 to 13%, and over 40% until we saw that batches, which now overtook the
  fusions, no longer showed the backlog to the shedder. It was removed. Giving standbys' timers a head
  start of 30 instead of 5 ms gained nothing either.
- **Holding `ECONOMY` for 10 s after any sample above the limit.** On 8-core servers that were half busy it
  appeared never to end, which cost 0.85 points. The share is now averaged over 2 s, and counts the event
  loop's thread instead of the whole process.
- **The first test for an isolated owner counted complete poles.** A `dense` upload is split between both
  receivers, so a dead standby made the owner wait until 172 ms, and one frame took 250. It now counts
  the poles from which any datagram came.
- **Reporting warm-up as a flag.** The flag is up to a heartbeat old, so a standby that had warmed up in
  the same frame as the primary kept the sector longer. Heartbeats now carry the frame.
- **Unpinned workers** gave a slowest frame of 220 against 244 ms in one pair of runs, but host steal was
  also lower. Pinning stays.

## Not tried

At 250 intersections, a second node paused 3.5 s after the first had rejoined, and 125 results were late.
The first was still over 80% busy, and had just got two sectors back. A warm-up that lasts until the CPU share
falls might help, but it could also keep the sectors away from a primary that is merely the slowest node.

The second and third frame of a dead owner could be taken over at 125 ms. Acceptors would have to promise
earlier, and with three receivers the standbys would not have exchanged their uploads. A standby could also
publish its copy of a result after its due fusions, since the owner has already sent one.

# When a standby takes a frame over

The fixed offsets of this entry were replaced by [measured timeouts](frame-timing.md).

**Problem.** An early takeover competes with an owner that is merely slow, and a late one misses
the 250 ms deadline.

## Sweep

We ran 244 single-fault schedules (crashes, pauses and partitions) and 3,000 frames without a fault,
with the constants patched. Frames close uniformly at 40 to 140 ms. "Idle" draws fusion from 2 to
20 ms and fsync from 0.3 to 5 ms; "busy" draws 10 to 35 ms and 1 to 15 ms.

| First / second standby | Idle: slowest | Idle: needless takeovers | Busy: slowest | Busy: runs with a miss | Busy: needless takeovers |
|---|---|---|---|---|---|
| 150 / 185 ms | 182 ms | 53 | 246 ms | 0 | 359 |
| 170 / 205 ms | 201 ms | 0 | 239 ms | 0 | 16 |
| 170 / 205 ms, no wait after the owner's Accept | 201 ms | 0 | 239 ms | 0 | 72 |
| 190 / 220 ms | 221 ms | 0 | 254 ms | 2 | 0 |
| 210 / 230 ms | 240 ms | 0 | 290 ms | 65 | 0 |

We kept 170 / 205 ms at first: on a busy machine, 150 ms was slower in its worst case.

## On real machines

On 2-core servers, takeovers ended at 250 to 263 ms. The sweep had left out the other sectors of a
worker, and had not moved the close together with the takeover. Three changes followed.

| Change | Effect |
|---|---|
| Close by 120 ms, take over at 150 / 190 ms (chosen) | 20 ms more for a takeover. With `dense`, 15% loss and spikes 20% of the time, accuracy fell from 97.39 to 97.21, late bytes rose from 3.6 to 13.0 MB of 148, and `no_evidence` abstains from 0 to 43 of 30,000. `compact` at 1 Mbit/s fell from 97.9 to 96.9, and returned to 98.0 once the planner paced its uploads for the earlier close. |
| Fuse while phase 1 is in flight, if no other round is known | The slowest frame after a kill, in virtual time, fell from 192 to 186 ms. |
| Ask the third member after 15 ms without a quorum | Before, a stalled disk delayed the commit until just before the takeover, and real frames took 251 to 259 ms. Not measured again on real processes. |

## Wrong guesses

- **Retransmit after 20 ms.** It suited the lossy simulator. With real processes and twice as many
  runnable threads as cores, inputs to the register rose from 22 to between 50 and 115 a frame: the
  group was resending 90 KB proposals over TCP links that had lost nothing. The interval is now
  400 ms, and no single-fault schedule needs less.
- **Take over at 170 ms whatever has been seen.** A standby that has just received the owner's
  value needs no fusion to complete it, so it can wait 25 ms for the commit. That alone cut needless
  takeovers from 72 to 16, with the same slowest frame.
- **Penalize an owner when its frame is decided by another.** The first takeover then still named
  the dead node as the next owner, and a kill cost four frames. Penalizing before the choice makes
  it three, the minimum for a plan lead of three.

## Replicas that must not disturb the others

A replica that hears no peer starts no round, since it could only preempt. An owner is last in the
takeover order of its own frames, so after a pause it finds them decided. Retransmissions do not
count as progress, or a deaf proposer would hold the others back.

An owner with a stalled or full disk keeps the sector. The other two votes commit its frames, and
309 such schedules had no takeover.

## Congestion collapse

With three servers squeezed onto one core, the cluster stayed 2 s late even after it had shed all
fusion. A takeover costs twice the inputs of a normal frame, and all three replicas started one for
every late frame. The simulator had missed this because its inputs were free. With one shared core
and about 13 inputs per frame, it collapsed for good at under half load.

Late frames, over three runs of 60 s. Each row adds to the rows above, unless it is marked dropped.

| Cost per input | 3 ms | 4 ms | 5 ms | 6 ms |
|---|---|---|---|---|
| Start | 68% | 98% | 99% | 100% |
| Late abstains name an owner; no faster heartbeats when behind | 25% | 97% | 99% | 99% |
| Triple the timeouts after late decisions (dropped) | 25% | 96% | 99% | 99% |
| Ask two members first | 3.3% | 93% | 99% | 99% |
| At most two rounds at once (dropped) | 3.3% | 93% | 99% | 99% |
| After a miss, no takeover from a live owner, and none of old frames | 0.1% | 23% | 87% | 100% |
| Range rounds wait 2 s | 0.1% | 35% | 81% | 98% |
| Retransmit after 400 ms | 0.1% | 3.8% | 43% | 94% |
| Also wait while frame `f - 3` is in progress | 0% | 3.8% | 19% | 56% |
| Exceptions for a silent owner and for the end of an outage | 0.3% | 4.6% | 21% | 59% |

Longer timeouts were our first guess and gained nothing: the rounds only started later. The work had
to be left out. The last row costs a little, and repairs 14 of 384 single-fault schedules in which
the first start had been mistaken for congestion. At 7 ms the normal path alone exceeds the core.
No round starts while the heartbeats' round trip exceeds 1 s, since it would time out.

On real processes (`python benchmarks/overload.py`), all 30,000 outcomes then arrived, with a median
of 115 ms and a maximum of 688 ms. 15% were still late: abstaining on time needs a core that can
run the normal path.

## Needless takeovers on busy machines

On three 2-core servers with one dead, all eight sectors ended up on one survivor, after about 200
changes of primary in 70 s. Every takeover started a back-off, and the sector moved to a node that
was just as late.

We reproduced this with random pauses on every running node, and with the shared core of the
previous section. Each cell is extra fusions / frames not served by the primary, of 3,540 frames in
six runs. Each row adds to the rows above. Counts this small vary by about a third between seeds.

| | Pauses of 20-60 ms, 3 a second | The same, one node dead | Pauses of 50-120 ms, one in 5 s | 4 ms per input |
|---|---|---|---|---|
| Start | 79 / 1,038 | 36 / 584 | 43 / 537 | 110 / 726 |
| Wait 1 ms once a takeover is due | 42 / 781 | 24 / 638 | 36 / 727 | 31 / 199 |
| No takeover that needs the late owner's vote, until 300 ms | 42 / 781 | 0 / 0 | 36 / 727 | 31 / 199 |
| A back-off takes two consecutive takeovers | 52 / 52 | 0 / 0 | 25 / 26 | 31 / 4 |

We had blamed slow owners, but about half of the takeovers came from a slow standby: the event loop
runs timers before it reads sockets, and the decision was already waiting there. That change alone
took the late frames of the last column from 128 to 47.

Two further rules came from the real runs, and have scripted tests rather than a sweep.

- **A slow owner yields only to a member with spare time.** A dead or deaf owner must still be
  replaced by a busy member, and at the takeover it looks the same as a slow one. The difference is a
  later heartbeat that lists the missed frame as known, which proves both directions of the link.
- **No back-off while no member hears the poles.** During a radio outage the sector moved every
  second, and each member's back-off grew to minutes and outlasted the outage.

## Measurements at 8e5d2e8b or earlier, from the manual

### Distance

`python benchmarks/distance.py` plays 12 kills, pauses and partitions on each of seeds 201 to 203, in virtual
time. It has 8 intersections, radio delay spikes, and 0.5% loss between the replicas. Where three round trips are
given, each pair of replicas has its own. The `dense` row used other seeds.

| Bundle | Round trips, ms | Median latency, ms | Slowest, ms | Late results |
|---|---|--:|--:|--:|
| `compact` | 0 | 43 | 139 | 0 |
| `compact` | 30 | 73 | 200 | 0 |
| `compact` | 60 | 103 | 216 | 0 |
| `compact` | 10, 30, 30 | 63 | 191 | 0 |
| `compact` | 10, 30, 60 | 73 | 216 | 0 |
| `compact` | 10, 60, 60 | 78 | 210 | 0 |
| `dense` | 60 | 115 | 228 | 0 |

Without faults, round trips of 30 and 60 ms cost 0.2 points of accuracy.

### Routing

`python benchmarks/routing.py --set model.bundle=BUNDLE` plays one sector of 25 intersections at
20 Mbit/s in virtual time, on three seeds of 20 s, and kills its primary 60 times. The first three
figures cover the second after each kill. The last two count what the replicas send each other per frame
without faults, before parity and packet headers.

| Bundle | Routing | Points lost (worst seed) | Frames without tokens | Abstains | Messages | kB |
|---|---|---|---|---|---|---|
| `compact` | `pair` | 0.7 (0.9) | 0 | 0 | 7.1 | 29 |
| | `spread` | 0.6 (0.8) | 0 | 0 | 8.3 | 32 |
| | `owner` | 11.5 (11.5) | 30% | 10% | 5.9 | 22 |
| `dense` | `pair` | 1.3 (1.9) | 0 | 0 | 6.9 | 72 |
| | `spread` | 1.2 (1.9) | 0 | 0 | 8.0 | 89 |
| | `owner` | 12.3 (12.6) | 30% | 10% | 5.8 | 22 |

Performance has the packets of the default routing.

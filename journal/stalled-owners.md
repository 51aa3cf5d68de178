# Commits beside an owner that stalls

## Problem

Since [the rule of two proofs](two-proofs.md), bursts of steal time made 2.4% of the frames late in the three cases of `benchmarks/steal_bursts.py` in which all nodes run.
A log of every message of each late frame, in virtual time, showed three causes. None of them is the second write itself.

| Cause | Share of the late frames of one run | Change |
|---|--:|---|
| The owner had proposed in time, and its voter had answered within 10 ms. The owner then needed two more turns, for the receipt and for its write. | About half | A busy owner that proposes after 110 ms asks both peers. Their two proofs decide the frame, whatever happens to the owner. |
| The standby had lost CPU time itself in the last 2 s, and so waited for any owner that still sent messages. | About a third | It waits only while its utilization is over 0.78. |
| The takeover was due after 1.5 times the measured work, which the slow owner had raised to 110 ms. It was due at 258 ms. | The rest | A standby with time starts by 150 ms, or 36 ms after the close. |

All three apply only while both peers send, and while the worker's own CPU time is under 0.9 of a core. Safety is unchanged: any member may be asked, and any round is safe.

## Each change's gain

The three cases with four new seeds each have 6,768 frames. Each row adds to the one before, and includes the [shorter steps](first-takeover.md#shorter-steps) of a fusion.

| Version | Late | Abstains |
|---|--:|--:|
| Before | 165 | 340 |
| Both peers are asked from 140 ms | 93 | 433 |
| A standby under 0.6 does not wait | 82 | 379 |
| It starts by 150 ms | 90 | 367 |
| 110 ms and 0.75 instead | 57 | 341 |
| Only while both peers send | 72 | 339 |
| **Chosen: also only without own saturation, and the owner's work never makes a takeover seem too late** | 59 | 364 |

Counts this small vary by a third with any change, so only the first step and the sum are certain. Asking both peers for every frame gave 91 and 331, at the price of a third write per frame.
The chosen rule adds that write only to frames in a radio spike or a queue, on workers over 0.44.

## A slow survivor

With 55% of a node's time stolen and then another node killed, nearly every late frame had the *slow* node as its standby, although all members knew that it was slow.
The healthy standby had taken on its work, and two late relays had excluded it as a receiver for 2 s and more. An exclusion for lateness now ends with the first late relay while a member is slow.

| Late frames in 12 new seeds, of 1,440 | 40% stolen | 55% | 70% |
|---|--:|--:|--:|
| Before | 1 | 5 | 10 |
| A flag for lasting steal in the heartbeats, which makes a poor standby (dropped) | 2 | 5 | 10 |
| The same flag also makes a poor owner (dropped) | 3 | 5 | 10 |
| The healthy standby stays | 1 | 0 | 4 |

The flag was our first guess: we thought that a relieved worker no longer noticed its steal. It does.

On real processes, `benchmarks/slow_survivor.py --intersections 150 --stolen 0.7` alternated with `3e5e9179` on seeds 555301 to 555303. All six runs were valid, and none shed a frame. The new version has shards of three, and other speed-ups.

| | Late, of 27,000 | Slowest in the second of the kill, ms | Cores of the slow survivor | Of the healthy one |
|---|---|---|---|---|
| `3e5e9179` | 0, 0, 0 | 190, 192, 220 | 0.10, 0.11, 0.13 | 0.39, 0.39, 0.43 |
| Now | 0, 0, 75 | 189, 215, 255 | 0.07, 0.06, 0.08 | 0.32, 0.26, 0.33 |

The 75 are one frame of one shard. So these runs show a cheaper survivor, but no earlier takeover. One valid run with 225 intersections and 60% had nothing late; the generator lagged in five other runs of that size and above.
The slow survivor of that run took 54 µs per result, and the healthy one 194. It fused, relayed and rendered nothing. Its largest items were the event loop with 14 µs, peer messages with 9, and the disk threads with 7.

## Slow disks

With every write taking 25 ms, a commit of two members took two writes in turn. An idle worker whose last frames all took over 30 ms now asks for a receipt, as a busy one does, and its takeovers start half a frame's work earlier.
A primary was killed in 12 runs at a round trip of 10 ms, half of them with a quarter of the time in radio spikes.

| Version | Late frames | Slowest, ms |
|---|--:|--:|
| Before | 6 | 322 |
| Parallel writes, and frames close 3.5 times the work before 230 ms | 1 | 259 |
| Also the earlier takeover | 0 | 231 |
| **Chosen: the same without the earlier close** | 5 | 284 |

The earlier close was dropped. It closes at about 50 ms, so every frame of a radio spike loses its uploads, and a lasting delay of 100 ms makes the sector abstain, all for a failure that is rare.
`test_owner_with_slow_commits_still_waits_for_a_sector_wide_delay_spike` forbids that. The remaining late frames are all in spikes, and are a known issue.

## What failed

- **The three rules without the limit on the worker's own CPU time.** At the start of an overload, the smoothed utilization is still low, so standbys took over and shards changed their owners.
- **The rules with a member down.** No third vote or takeover is possible then, and they only shifted the timing: one or two frames were late beside a survivor that loses a third of its time.
- **The limit of 150 ms for any takeover.** A standby without uploads then preempted an owner that was waiting for its own.

## What stands in the way

- **Steal that begins with the kill** (`slow_survivor`). At 70%, the survivor has 30 ms per frame period, and its votes alone take about 22 in that test's costs.
  It also owns a third of the frames and is the standby of a third, for at least the three frames that are already planned. That is about 100 ms of work, or 330 ms of its time, before any rule can act.
- **With a member down, the slow one must take two turns** in each commit that it proposes, and one or two in any other. No protocol with two proofs needs fewer.
- **A takeover on slow disks takes three writes in turn:** the third member's promise, the standby's own, and the votes. From a close at 115 ms, that does not fit with writes of 25 ms.

## Other late results

These are the other causes that real servers had shown (K57, K61), each as a controlled fault in virtual time, with 12 seeds and two intersections. Half of the seeds had a quarter of the time in radio spikes.

| Fault | Round trip, ms | Late frames | Slowest, ms |
|---|--:|--:|--:|
| One node's messages take 110 ms more, for each of the three | 0 | 0 | 174 |
| The same for the standby | 10 | 0 | 164 |
| A node is killed, with 1% loss between all | 10 and 60 | 0 | 196 and 230 |
| 30% loss begins, at one node or at all | 10 | 0 | 175 |
| An intersection is added with a node down | 10 | 0 | 196 |

The first three rows were measured before the changes of this entry, so earlier work had fixed them. `test_member_whose_messages_take_110_ms_makes_nothing_late` now covers the first.
A deaf primary among workers that were up to 80% busy had no late frame or abstain in 12 runs. None of these was repeated on busy real servers, where queues add to each of them.

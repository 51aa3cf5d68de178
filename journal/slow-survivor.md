# A slow survivor

## Problem

When a zone is lost, each shard's quorum is its two survivors. At 13,500 intersections, 99% of the late frames belonged to shards whose pair included one server with 55%
steal ([the measurement](where-the-time-goes.md)). On three 2-core servers, every large incident was a fault during a burst of steal on a survivor, with latencies of 400 to 840 ms.
A member that lacked CPU time was avoided only while both others were ready.

## Method

`python -m benchmarks.slow_survivor` runs 200 intersections on three nodes with TLS and one core each, 10 ms apart. A real-time process takes 70% of one core in bursts of up to 28 ms, and another
node is killed. `tests/support/sector/slow_survivor.py` plays the same in virtual time, with six shards, radio spikes and modelled costs.

## What the slow survivor spends

These are µs of CPU time per result, with `--stages`, whose timers add some. Each column is one run on a busy VM, and the first run was invalid.

| | Before: slow | After: slow | After: healthy |
|---|--:|--:|--:|
| Uploads, fusion, plans and grants | 21 | 3 | 224 |
| Hellos | 4 | 4 | 2 |
| Register, peer messages and votes | 24 | 20 | 26 |
| Applying decisions, and traces | 7 | 5 | 6 |
| Rendering and sending results | 11 | 0 | 9 |
| Disk threads, history included | 7 | 6 | 7 |
| Event loop, HTTP, dispatch, scheduler and status | 44 | 24 | 31 |
| **Total** | **118** | **62** | **305** |

We had guessed that uploads, relays and grants were a large part. They are not: with a member down, only the owner receives uploads and sends grants, and a standby keeps no fusion state.
The avoidable costs were the primaries that kept coming back, and the live streams. The rest is flat, and no single item is worth a mode.

## Changes

1. **Relief.** A worker that loses about half of its time says so in its heartbeats. Even a busy peer then owns its frames. Before, they returned whenever the peer was over 0.7, which owning them made it.
2. **Subscribers leave.** A replica's route names the member that lacks CPU time. The client opens the other two, and follows that one only while neither of them is healthy.
3. **The close follows the commit.** An owner measures the time from its closes to their decisions. It takes the longest of each eight frames, and the median of five such maxima, so that one stall does not count.
   It stops waiting for uploads 1.2 times that long before 230 ms, and earlier if no intersection would abstain. It never closes before the planned first batch.
4. **A member that has just died relieves nobody.** It stays reachable for 1 s. A slow owner left its late frames to a takeover that needed the dead member, so they waited until 600 ms. Its peer asked only
   the dead member to vote. Steal that begins with a kill caused both, and the latencies match the incidents on the 2-core servers.
5. **Last resort.** At 13,500 intersections, with the first four changes, the two slow servers still owned 8 and 13% of their shards' frames, and 70 and 91% of those abstained.
   In virtual time, a stall reproduces that: both members warm up again, the peer lacks uploads because its grants were late, and the tie goes to the top priority. After 3 s of steal, a relieved member now loses such ties.

## Each change's gain

In virtual time, 55% is stolen in slices of up to 71 ms, from 3 s before the kill. The counts are for 15 s and seeds 10 to 15, which no tuning used, of 10,800 outcomes.

| | Late | Abstains | Changes of owner | Frames of the slow survivor |
|---|--:|--:|--:|--:|
| `8e5d2e8b` | 42 | 661 | 119 | 36% |
| `a7fcb158`, which also has the [revised shedding](steal-bursts.md) | 18 | 2 | 2 | 1% |
| The same without relief | 36 | 106 | 116 | 35% |
| The same without the bound on the close | 18 | 2 | 2 | 1% |

- All 18 late outcomes are in the first half second after the kill.
- The bound on the close gains nothing here, because these commits leave time for the usual last batch. With commits of 140 ms, it turns a radio spike's 325 ms into under 250.
- Leaving saves the slow survivor about 11 of 73 µs per result, and the streams' packets.
- With steal of 50% that begins with the kill, the fourth change took three runs from 25 late frames to none, and the slowest from 632 to 248 ms. With 70%, it was 49 to 15, and 616 to 317 ms.
- The fifth change was not measured by itself on real servers.

With real processes on a quiet 32-core EPYC, the versions alternated on seeds 171101 to 171103. All runs were valid, and each had 56,000 outcomes.

| | Late | `overload` abstains | Slowest, ms |
|---|---|---|---|
| `8e5d2e8b` | 600, 200, 150 | 2,329, 0, 0 | 421, 269, 267 |
| `6d87a51f` | 150, 0, 200 | 0, 0, 0 | 277, under 250, 323 |

So the lasting lateness is gone at this load, and that of the takeover is not. The same comparison for `595a961e` ran on the busy VM, with seeds 171301 to 171303.
`8e5d2e8b` had 2,375, 1,050 and 1,100 late outcomes, and 7,451, 2,909 and 2,637 `overload` abstains. `595a961e` had 50, 500 and 2,950, and 0, 150 and 1,650, but its last two runs were **invalid**.

With all three nodes running, 500 intersections on one core each, and one node stopped for 60% of the time, `595a961e` had nothing late in three runs on the quiet machine.
One valid run shed 950 of 180,000 results, the other shed none, and the third was invalid. No earlier version ran beside them; it had had 50 to 600 late outcomes.

## Frames without uploads

Traces of the late frames showed shards that returned to the relieved survivor. Its slow votes delay grants, so a single frame had no upload, the healthy owner counted as starved, and its back-off lasted 5 s.
Just after a kill, it even named the dead node. Beside a slow member, starvation now takes five such frames in a row, so an owner that really is deaf keeps its shard 0.4 s longer.
The counts are late outcomes of 4,800, over ten seeds in virtual time, with 70% stolen from 3 s before the kill.

| Slices of up to | Before | Each frame judged two frames later | Five frames in a row (chosen) |
|---|--:|--:|--:|
| 28 ms | 26 | 0 | 10 |
| 56 ms | 52 | 64 | 38 |

The second design failed because those uploads were never sent. The test is `test_few_frames_without_uploads_do_not_return_the_frames_to_a_relieved_survivor`.

Real processes do not resolve that gain. With 200 intersections and 70% stolen, `92a1e520` had 1,325 (invalid), 650 (invalid) and 0 of 40,000 outcomes late, and this version, alternating with it, 100 (invalid), 0 and 0.

**The onset is not addressed:** 248 of 1,800 outcomes are late when 70% of steal begins with the kill, and 200 of 6,000 when it begins later. In those traces, each turn of the slow survivor waits 50 to 120 ms, and even its abstains are late.
With 80% stolen, the healthy member owns the frames and mostly abstains, and 27% are late all the same, because the votes alone do not fit. We found no rule that helps there.

## What failed

- **An early close looked like an owner without uploads.** A radio spike then moved the shard to the slow member for a back-off. A frame that closes early is now judged two frames later, with its late uploads.
- **One margin of 1.6 for the close** made 124 outcomes abstain in a long spike. Hence the two limits.
- **Applying the load controller's latest close** to the last batch made a failover 1 ms late. Only the shard's own commits bound it.
- **Relief at any steal** nearly doubled the abstains at 35%, because such a worker can still fuse a good part of its frames.
- **Returning shards when the peer sheds** helped in virtual time: 121 and 161 abstains of 1,800, against 214 and 237. On real servers the slow votes cause the peer's shedding, so we removed it.
- **A last resort from the first frame** overloaded the peer when bursts of 0.5 s alternated between the two.
- **A relieved worker could not see its steal,** since it had almost no timers, and so took its shards back after 4 s. It now reads its hellos by timers, whose lag shows the steal.

## Not built

- **Withholding results on the slow server** would act within frames instead of 5 to 10 s. But a subscriber may depend on that stream until its spare is open, or reach no other replica.
- **An earlier takeover, or fusion during its first step,** would save about 25 ms each. Both also preempt or delay an owner that is only a little late, and then the slow node alone makes frames late.
- **Not answering hellos** would save perhaps a fifth of the slow server's packets. Poles would then go 12 s or more without a reply.

## What stands in the way

- **A takeover needs two round trips to the slow survivor,** after about 100 ms of waiting. `tests/known_issues/test_slow_survivor.py` shows it.
- **The server with 63% steal was saturated before the zone failed,** when it neither owned nor was needed for a vote. It used 1.9 cores for polefuse and 1.1 for the tunnel, of the 3 that it had.
  No order of its work makes 45 shards' votes timely there. Its replicas must move, or a learner must cost much less than its 4 ms per shard and frame.

# A severe overload makes every outcome late (K26, K4)

**Open.** `test_first_seconds_of_an_overload_are_on_time` and `test_lasting_overload_of_twice_the_capacity_gives_abstains_on_time` in
`tests/known_issues/test_deadline.py`, and `test_saturated_group_completes_a_change_of_members` in `test_stops.py`, show it.

**Found by** the project's [benchmarks](load-shedding.md), and by a tester model on real processes (`known-26-overload-collapse`). Three nodes
shared a core that met 1/1.5 of their demand, and 2,500 of 2,500 outcomes were late. K4 is the same state in the register schedules: a
fourth replica joins a saturated core, and the change never ends, because it needs decided frames.

**Cause.** Every frame needs its own round, and a late one costs more. A frame that is decided over 800 ms late names no usable owner, so
later frames take two phases. From 600 to 700 ms all three members start rounds for the same frames, and preempt each other. In K4 they send
about 40 `Prepare` and 20 `Reject` messages a second, and deliver 1 to 3% of the frames. An undecided frame blocks the stream for 800 ms, so
even a punctual decision after it names its owner too late.

## Attempts

None was kept. The cells for `SharedWorkers` are the percentage of results and the late frames of 300, from 4 s after the load rose.

| Attempt | Cost factor 2 | 2.6 | 3 | K4: frames of 600 | Real processes |
|---|---|---|---|---|---|
| None | 72, 0 | 30, 2 | 0, 300 | 4 to 19 | All late |
| Early abstains: votes up to 300 ms before capture, which is the fence's whole margin, and three shed frames per write | 75, 0 | 17, 16 | 0, 300 | | All late, at a median of 2 to 3 s |
| The same, and shed all frames after any decision that left no time for a takeover | 28, 0 | 11, 1 | 0, 300 | | |
| Leave late frames to a member of higher priority that has started a round in the last second | | | | 2 to 25 | |
| Start no round while an own one is over 300 ms old | | | | 14 to 92 | |
| The last two together | 70, 0 | 24, 10 | 0, 300 | 104 to 141; no change ended | All late or missing |

Early abstains do not help once frames have no owner, and the onset gets there first. The third row also made workers abstain in 23%
of the first 4 s at a cost factor of 1.5, where they had served every frame.

## Ranges of abstains

This attempt is `experiments/suspended_ranges.patch`, which applies to the source of its time. It is not in the product, because it trades late outcomes for wrong answers:

- A tester model found that a node which rejoins during a range serves abstains up to 0.9 s before their capture. Reads should be bounded by the capture time.
- Once, after repeated power failures, a replay waited 40 s for one undelivered frame. The cause is unknown.
- Restores during a range are untested on real processes.

About 40 other faults on real processes gave no frame two outcomes, and brief CPU spikes cost about as much as before.

A trace of real workers showed a second cause. Only decisions gave latencies, and a total collapse has none, so no worker became overloaded.

- A busy worker without any decision for 300 ms is overloaded, and its heartbeats say so at once.
- Such a worker, or an overloaded one with a decision after 500 ms, is suspended.
  `SuspensionScheduler` then decides ranges of future frames in ordinary two-phase rounds. Their value names the proposer as the owner, and
  can carry an epoch. This replaces the sweep, which started ten single rounds at once.
- A vote more than three frames ahead lies beyond the fence's clock bound, so it has the fenced weight, and needs both other members.
  Spin found no violation with `EARLY_VOTES` in `register/early_votes`, nor with two frames (22 million states) or three ballots (7 million).
- A busy member starts no takeover of a late frame while one of its rounds is over 250 ms old.

| Late outcomes | Before | After |
|---|---|---|
| `SharedWorkers` at a cost factor of 3.3, from 4 s on | All | None; about 80 of 180 in the first 3 s |
| `known-26-overload-collapse`, of 2,500 in seconds 5 to 15 | 2,500 | 75 and 175; most of the first 4 to 5 s |
| `known-27-fault-during-overload`, frames in eight pauses, one simultaneous pair of runs | 25 | 35 |

The script allows 25, so it still fails. Four runs of nearly final versions gave 75 to 450. The host was busy. Suspended real workers
used 10.5% of a core, against 17.3% in full service, with a flat profile, and the script leaves them 11 to 12%.
The script also ends before the first timeout of a suspension. Each attempt to resume in a lasting overload can make about a second late.

| Tried on the way | Result |
|---|---|
| A lead of 7 frames | 2,000 of 2,500 late on real processes. A lead of 20 was no better than 11 (425 against 475), and would cross `EPOCH_LEAD_FRAMES`. |
| A clock bound that covers the whole lead, so that two members suffice | Every restart with one peer took 0.8 s longer, and more frames needed a restore after two destructions. |
| Resume whenever utilization is below 0.7 | The real workers collapsed again every 4 s. |
| Suspend after a decision at 300 ms | 44 instead of 62 late frames at the onset at a cost factor of 2.6, but only 6 to 20% results from 2.5 to 2.7. |
| Resume with half of the frames, as in the real runs above | With a dead node at a cost factor of 1.7, 58% results and 5% late, which fails a test. Two thirds gives 72% and 0.3%, but 57 to 65% and up to 4.7% at neighbouring factors, so the margin is small. |
| Order the proposers by who has sent a message recently | Long queues made all three start at once. |

**Costs.**

- A suspension serves no result for at least 2 s. A worker whose utilization stays above 0.35 after a stall serves none for 20 s.
- Its abstains have no author, so they do not count as served. Retention pauses, and the oldest few retained frames can read 503 meanwhile.
- Early votes are fenced, so a restore reports the abstains that were not yet in the history files as lost. After unmarked snapshots of
  all members, they can be decided again. Both showed once in 300 accident and compound schedules with forced suspensions.

**Tests.** `test_lasting_overload_of_twice_the_capacity_gives_abstains_on_time` in `tests/sector/test_shedding.py`,
`tests/replication/test_suspension.py`, and `test_vote_beyond_the_margin_of_the_clock_bound_is_fenced`.

## More attempts at K4

None ended a change, and none was kept. The cells are the frames delivered of 600, over the test's five seeds.

| Attempt | Frames |
|---|---|
| None | 4 to 18 |
| The schedules report work and latency to `WorkerLoad`, as a server does | 4 to 32 |
| A member whose heartbeats wait over 250 ms in queues times its takeovers like an overloaded one | 5 to 22 |
| Such a member starts no round while one of higher priority sends messages | 2 to 31 |
| The last, with either of the others | 1 to 22 |

Three replicas need about 91% of the core in that test, and an abstain takes as many inputs as a result. So only rounds that decide several frames
are likely to leave time for a fourth replica.

## What is left to try

- Detection takes 300 to 700 ms, in which standbys add takeovers. Measuring the wait of each peer message would be faster.
- A range at the owner's ballot would halve the cost and the latency of a round. Its ballot must rank below the owner's for single frames.
- The register schedules report no work to `WorkerLoad`, so their saturated group never suspends. With a forced suspension, a change of members ends.

## K4, fixed by a circuit breaker

The change needed an owner, and the collapse left none. A member now suspends its takeovers after eight rounds without a live decision, and the member of top priority then seals a frame,
whose `outage` value carries the epoch. No vote rule changes, and nothing is decided ahead of capture. Late outcomes in an overload stay open.

| Step | Changes that ended | Frames delivered in 5 s, of 50 |
|---|---|---|
| None | 0 of 3 | 0 to 1 |
| Suspend all members for 4 s after 16 rounds; seal without an owner | 6 of 8, and no replica retired | 0 to 4 |
| After 8 rounds; the others wait 12 s; two fills at once while suspended | 5 of 6 | about 10 |
| No new seal while one is open | 12 of 12, but 2 collapsed again by 16 fills at once | about 10 |
| Two fills at once for 4 s after a suspension too | 16 of 16 | about 13 |
| Suspend only if heartbeats wait in queues, or soon after a suspension (chosen) | 16 of 16 | about 13 |

The last step keeps stalled disks, which also make rounds fail, from prolonging an outage. Requiring a queue every time was worse, because a resumption starts with drained queues.

## One round for a backlog

[A later design](overload-control.md) has such a round without early votes, and says why the script still fails.

# Shedding only what would be late

It changes when the shedding of [admission-and-steps.md](admission-and-steps.md) starts, and how a fusion is scheduled.

**Problem.** At 13,500 intersections, healthy shards shed 1 to 5% of their frames while a fifth of the cores were idle. In the traces of one run, 1.6% of the frames had no result.
Of those, 15% were shed by a plan, and about 40% by the worker before their close, while their neighbours closed on time and were published after about 120 ms.

One refusal on a saturated worker lowered the share of fused frames and the planned uploads. Plans act up to 11 frames later, when a burst of steal time has long ended.
Admission also added a slow fusion to the longest recent commit: it refused frames at 120 to 130 ms whose abstains were then committed in 25 ms.

## Design

| Part | Rule |
|---|---|
| A burst | Only admission sheds. It counts the median fusion and the second longest of five commits. |
| An overload | It starts at a refusal, once a saturated worker has had a refusal or a queue of 50 ms in 6 of 11 intervals, or after 6 late decisions in a row. The earlier rules then apply. |
| A lasting timer lag | The next frame is shed with this one if its planned close plus that lag is after 225 ms. |
| Equal phases | Such shards get uploads for the same frames, and the first to close always won. It now leaves a frame to the shard that it has made late, also on a worker that has idle time. |
| Steps | A started fusion gets a step in every run of the timers. On a saturated worker it does not yield with under 16 ms left. |
| Cheaper shed frames | An overloaded worker postpones calibration's searches, and each abstain is packed once. |

## Each change's gain

In virtual time, with the six cases of `benchmarks/steal_bursts.py` and 3,582 frames. The first four rows are from a prototype that also modelled the time in the run queue. Counts this small vary by a third with any change.

| Version | Abstains | Late |
|---|--:|--:|
| Before | 310 | 28 |
| Plans shed after 8 intervals, the worker after 3 | 224 | 36 |
| Also the median fusion in the admission | 198 | 32 |
| Also the second longest commit, and no shedding in advance for 5 intervals | 110 | 29 |
| The benchmark as committed, before and after all of these | 322, 138 | 36, 32 |
| Also the queue as a shortage, together with [other changes](slow-survivor.md) | 104 | 41 |
| The final source, `595a961e` | 120 | 35 |

| Change | Evidence |
|---|---|
| The queue as a shortage | Real workers at about 1.3 times their capacity refused too few frames to start shedding. They closed frames at 130 to 160 ms for seconds, and about 4% were late. The rule's own gain was not measured. |
| A step in every run | On real workers, short timers were always due, so fusions of 35 ms took up to 400 ms and held back their replica's votes. Afterwards the longest took about 200 ms. |
| No late yield | One yield waited 20 to 100 ms, with 10 ms of work left. With no yield in the second half, four real runs at about 1.7 times the capacity had 1.3 to 1.9% late outcomes, and two without had 2.6 and 3.0%. |
| Taking turns | At ten loads from 1.2 to 2 times the capacity, the worst pair got 37 and 15 results. Before, one got 17 and 4. |

## On real processes

`8e5d2e8b` and `d9c24eb3` alternated on an idle 32-core AMD EPYC VM, with seeds 181101 to 181103 and the four cases at once. The later commit includes other work.
The VM's speed changed between runs: 600 intersections took 0.7 to 1.0 of each core before the fault. That explains more of the spread than the code does. An asterisk marks an invalid run.

| Case | Before | After |
|---|---|---|
| 450, a node killed: shed of 162,000; late | 6,193, 2,959, 0; 0, 50, 0 | 650, 650, 550; 0, 0, 200 |
| 600, a node killed: shed of 216,000; late | 25,124\*, 6,344, 951; 325\*, 0, 0 | 4,627\*, 5,677, 17,203; 50\*, 0, 0 |
| The same in shards of three sectors | 28,927, 2,411, 526; 1,275, 0, 0 | 1,129, 2,932, 10,517\*; 0, 75, 150\* |
| 600, and 55% of each core taken: results in seconds 2 to 11 | 2, 21, 36% | 24, 34, 22% |
| Late in those seconds, of 60,000 | 3,575, 700, 250 | 450, 350, 250 |
| Late in the first second, of 6,000 | 1,625, 725, 600 | 1,550, 1,900, 2,450 |

**The first second of a sudden overload is later than before.** That is the price of not shedding in a burst, which looks the same for its first 0.6 s.
At least 95% of the results were back 2 s after the steal. Shards of three were late at a kill in two runs of three, so the default stays two.

At 13,500 intersections, before the last two rows of the design, shards without a slow server had no result in 0.3% of their frames without a fault. No plan shed any, and 70% of those frames had been fused
and lacked uploads. With a zone lost it was 1.2%, mostly on a few saturated workers of servers whose other cores had time.

## What failed

| Tried | Result |
|---|---|
| End a shortage at the first interval in which all frames fit | In a lasting overload the share jumped between 0 and 1, plans rarely shed, and 132 frames were late instead of 30. |
| Count a nearly late abstain three times | One stall spans two or three intervals, so it started an overload again. |
| The optimistic admission during an overload too | It gave no more results, and 83 late frames instead of 57. |
| The median commit, and no timer lag in the admission of a new saturation | Abstains fell from 110 to 74, but late frames rose from 29 to 39. |
| A target utilization of 0.9 instead of 0.99 | Two real runs had 1.3 and 1.8% late outcomes, against 1.5 and 1.9%. |
| No yield in the whole second half of a fusion | With fusions of 75 ms, shards changed their owner, and equal phases were unfair again. |

We had suspected that the uploads of shed frames were expensive. Plans already withhold them, and all opening of uploads takes about 3% of an overloaded worker's time.

## What stands in the way

- **A shed frame costs about 40% of a result.** With a forced share of 1, 0.5 and 0, a shard's frame took 29, 22 and 12 ms on its three replicas, on lightly loaded workers. At twice the capacity that leaves results for about a fifth of the frames.
  No single item dominates. Of a profile of overloaded workers, fusion and plans took 31%, peer messages 14%, publication 6%, disk completions 5%, and hellos, grants, HTTP and status 2 to 4% each.
  A vote may precede capture by only 100 ms, so one round can cover three frames at most. For 47%, a shard would have to be suspended for seconds in one round, and subscribers be told a range.
- **Commits in an overload** take 25 to 130 ms, because both voters are saturated. They are the main reason why about one frame in 170 is still late.
- **A backlog is still decided frame by frame,** so three nodes on one starved core stay late, and so does a node fault during an overload.
- **A failover still refuses a few frames that would fit.** In the first 0.5 s of a saturation, admission adds the timer lag, and a new owner's first fusion counts three times although it now takes 2 to 2.5.
  A trace showed such refusals at 153 and 160 ms. The first rule keeps a failover to a slowed survivor on time.
- **A takeover** of 25 intersections without radio spikes took 105, 116 and 93 ms at `595a961e`, where a usual frame took 50 ms. The VM was 60% busy, and the seeds were 181201 to 181203.
- **A stall of two disks for 1 s** makes its eight frames late, as it must. At `595a961e`, 4, 0 and 2 of 2,500 outcomes abstained.

## Two timing bugs

**A distant takeover.** At round trips of 60 ms, a pause of the primary was late if the standby had just been the owner. An owner learns its frames one trip later than a standby, and that trip counted as work,
so the takeover started 40 ms late. The median now excludes it. One of 30 pauses in virtual time had taken 273 ms; afterwards the slowest of 30 took 231 ms, that one included.
On real processes at `595a961e`, beside other load, one pause still made three frames late, at up to 334 ms. The second replica had become the standby, and subscribers do not follow the third, which learns
a takeover first. Cutting the third replica from its poles for a second did not reproduce that in virtual time, so it has no test.

**A change after a move.** Members refuse a seal for a frame before the newest epoch starts, and each refusal cost a second. The owner now waits for that frame instead.
If a member fails during the move, the added intersection still waits, because one epoch carries both changes.

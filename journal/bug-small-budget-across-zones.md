# A small budget lost most uploads among distant members

**Found by** a tester model, on real processes and without a fault. At 0.25 Mbit/s per 100 poles and round trips of 60 ms, 14.5% of the outcomes abstained, in runs of up to 16 frames, against 0.2% among near members.

**Cause.** Uploads were paced at the budget's rate, so they arrived until 115 ms after the capture. Distant members close a frame after 30 to 60 ms, to leave time for a takeover. The planner did not know that.

## Options

These are virtual runs of `bolinas` with 25 intersections. Each cell has the accuracy and the share of abstains. By default, the simulated link is exactly as fast as the budget.

| On that link, seed 1 for 12 s | 50 ms, 0.25 Mbit/s | 60 ms, 0.25 | 60 ms, 0.5 | 65 ms, 1 |
|---|---|---|---|---|
| Before | 89.0, 1.5% | 58.5, 15% | 81.9, 5.6% | 92.2, 1.4% |
| Grant only what can arrive | 67.2, 1.3% | 43.7, 20% | 67.9, 3.4% | 74.3, 3.3% |
| The same with 26 ms more | 85.3, 2.6% | 42.1, 19% | 65.6, 7.6% | 88.3, 1.1% |
| Always send within the window | 85.1, 5.2% | 53.9, 26% | 80.9, 13% | 92.7, 1.5% |

We had expected smaller grants to win. They lose, because uploads already leave in order of value, so the surplus costs nothing and sometimes arrives.

We kept a third option: send within the window, but no faster than the link's measured capacity.

| 20 s | 50 ms, 0.25 Mbit/s | 60 ms, 0.25 | 60 ms, 0.5 | 65 ms, 1 |
|---|---|---|---|---|
| A link of 3 Mbit/s, seed 1: before | 91.3, 1.9% | 61.1, 9.1% | 91.4, 1.9% | 97.7, 0.7% |
| After | 97.7, 0.8% | 96.5, 0.4% | 97.2, 0.0% | 98.4, 0.0% |
| A link as fast as the budget, mean of seeds 1 to 3: before | 83.9, 4.5% | 54.7, 19% | 81.5, 6.0% | 91.9, 3.0% |
| After | 84.0, 5.7% | 50.6, 23% | 83.9, 6.7% | 93.6, 3.0% |

**Cost.** On a link without spare capacity, the first bursts make the planner lower its limit by a tenth, and up to 4 points are lost. Near members, whose frames may close at 115 ms, get the same plans as before.

**Still open.** Such a link carries only a quarter of the budget between the radio's delay and the close. That equals about 0.06 Mbit/s, which scores 32 among near members. A later close would make
every takeover late, and late tokens must not be fused. Sending an older image before the capture would use the idle time, but needs another pole protocol.

Another tester model found 2 to 3% of abstains at 62 ms and 1.5 to 2.5 Mbit/s too, and suspected the standing grants, which keep their pacing. Giving them the same rule changed nothing at 1.5 Mbit/s, and gained
at most 1 point at 2.5 (two seeds), so we dropped it. On a link of 6 Mbit/s, both budgets already score about 98 without an abstain.

**Tests.** `test_link_with_spare_capacity_delivers_a_small_budget_before_an_early_close`, which scores 47 without the fix, and the expected failure `test_saturated_link_among_distant_members_causes_few_abstains`.

# A proposer writes its vote last

**Problem.** Since [gaps are never guessed](never-guess-a-gap.md), only the vote of the proposer's peer proved a result. If several members restarted and that peer's disk
was lost, the last result read as 410, which 0.3.0 had kept: a tester model found 16 cases in 775 register schedules. It also read as 503 while any member stayed down, even if both voters ran.

The proposer's vote cannot be a proof if it is written before any peer has the value, because it equals a proposal that has lost to a takeover. No rule on the other disks helps, since a rollback can erase the takeover.

| Option | Result |
|---|---|
| Write the decision at once | [Tried before](bug-restore-loses-newest-results.md). It doubles the writes, and only shortens the interval. |
| The peer acknowledges from memory, and both then write in parallel | It needs one more message, and a wake-up at each end. Not built. |
| **The proposer keeps its vote in memory until the peer's has arrived** | Chosen. Messages and writes stay the same. The owner wakes once more, and a commit takes two fsyncs in turn. |
| The same at any distance | The peer would learn the value a round trip later, and a takeover across 60 ms has no such margin. Not built; the limit is the existing one of 24 ms, above which an owner asks both peers. |
| The same on a busy worker | The vote waits in the worker's queue once more. In `loaded_failover` with a slowed survivor, 12 of 12 runs were late instead of 6. Exempting only frames older than 150 ms left 12 late, and exempting workers over 70% left 11. Workers over 44% write at once. |

`witnesses/near_members` shows in Spin that one rollback and any number of restarts then lose no result. Its first run found a case that we had not expected: a proposer that has itself just restarted is no witness,
so neither voter's record is a proof. The property now excludes it, and the fault model lists it.

A vote that is only in memory must not count as logged. Otherwise a manifest could name a frame whose written vote is an older one with another value, and a restart would learn that value. We found this by reading, not by a test.

## Reads without a quorum

Two restarted members cannot run a round on their last frames. A read needs none: no round can give a frame with a proven vote another outcome. The reader now takes such a vote, from any member, for a frame that is no longer live.
Learning the value instead would have been shorter, but a learned frame also ends a seal, and we had no model of that.

## Imports

A volume of 0.1.0 has no proofs, so its last 11 frames were not imported. `import-volume` now takes several volumes, and equal votes of two nodes at one ballot prove a result. The test of that release now rereads every frame.

## Checkers

- `check_lost_frames` excuses a proposer's lone vote only if the schedule has long or delayed links, or that proposer had just restarted. A quarter of the schedules with several faults now have round trips of 30 ms, so that both orders are exercised.
- `check_rereads` excused any of the three frames before the failure. It now excuses none unless the scenario has distant nodes, and then only the last, with those received within 65 ms before it.
- The planted fault "a lone vote is adopted" took 235 schedules to show and then 583, so a script now shows it. The search for "trust in local files" starts 0.6 s later, since its window moved with the timing.
- Two tests had assumed that node 1 is the usual voter, which the first frame decides at random. They now accept either node.
- `test_survivor_that_loses_a_third_of_its_cpu_time_makes_nothing_late` then failed, until [the new load controller](load-controller.md). Its workers are too busy to hold votes, but its warm-up differs. Of 12 neighbouring kill times, 6 were late before and 9 afterwards. The expected failure `saturated_servers` passed by the same chance.
- The changed timing also changes what the regression seeds play. They still pass, but we did not check that each still reaches its case.

## Failures on further seeds

With this change, 2,000 schedules of each kind passed from seed 121000000. After the [load controller](load-controller.md), 5 of 6,000 failed from seed 131000000, so that
first pass was partly luck: four of the five also fail without the controller. None changes an outcome. [A later entry](votes-without-proofs.md) has their causes and fixes.

| Schedule | Faults | Violation | Before this change |
|---|---|---|---|
| Register 131000062 | All nodes crash during a site change, and all three members' disks are empty or stale | A result reads as lost, although a vote of a node that did not propose it remains | Fails |
| Register 131000655 | One disk is empty and another stale, beside isolations | The same | Passes |
| Accident 131000159 | All three nodes revert to snapshots in turn | The same. The remaining vote is from a recovery round, and its node's promise had a reduced weight. | Passes |
| Compound 131000003 | Two nodes start with unmounted volumes while the third is isolated | An `outage` that was delivered in the last 50 ms is decided as lost while its other voter is unmounted, and stays lost after that volume returns | Passes |
| Register 131000052 | Two site changes, a partition and a corrupt disk | Two plans for one frame have different revisions | Passes |

A pass before the change shows no regression by itself, because the timing of each schedule differs and the checkers were looser.

# Replication bugs, and what found them

| Found by | Bug | Fix |
|---|---|---|
| Simulation, 3 of the first 400 seeds | After a restart during a change, one outage round covered both the sealed frame and the frames that the seal blocked. The sector never resumed. | Split ranges after a sealed frame |
| Simulation, 1 of 400 | With one member destroyed, two site revisions and a restart, no fence could be learned | A destroyed member counts as an empty disk |
| Simulation, 35 of 5,000 | A replica that had forgotten an epoch resumed with the member that never knew it | Seals from all three ([epochs.md](epochs.md)) |
| Simulation, 2 of 5,000 | A site file that changed during the first start gave two founding epochs, which compared equal because they had the same first frame | Compare revisions too; the higher one wins |
| Review for the model | The site file rolls back with the disk, so old and new members both decided every frame | Seals from all three |
| Review for the model | A drained, partitioned node was counted as a lost disk, so a real loss was the second | Only a node declared destroyed |
| Review for the model | The last three frames of an epoch hold plans for the next. A replica that had missed a budget cut could plan them with the old budget. | Votes match the epoch of `f + 3`, and a stale plan is not delivered |
| Review for the model | A member retired when the others had stored its frames, but before their lists of stored frames were durable | Heartbeats report the durable list |
| Simulation, 1 in several thousand | An owner that had been deaf for 300 ms got no answer to its old proposals, stayed behind and named itself again: five blank frames | Answer every request for a decided frame; a replica that is behind waits longer |
| Simulation, 1 in about 40,000 | Two members decided frames before the third had heard of the sector. One lost its disk, the other was replaced while down, and three empty replicas founded the sector again. We had seen this on paper and judged it too narrow to fix. | No fence before the first decision, which thus takes all three |
| Review for the founding model | "The higher revision wins" assumed that a founder takes part in the other revision's first decision. A new member does not, and its late founding replaced an epoch that had decided frames. Two pairs then decided the same frames. | A vote or a fence pins the founding epoch ([model-checking.md](model-checking.md)) |
| Real processes | Takeovers kept an overloaded group late indefinitely | See [takeover-timing.md](takeover-timing.md) |
| Scripted test | The first takeover named the dead owner again | Penalize before choosing |
| Scripted test | The scrubber followed the newest frames and never wrapped around | End a cycle short of the head |
| Scripted test | With one peer dead and its own messages dropped, a replica gained 100 promises per checkpoint and merged 64 | Merge all but the newest |

## What the simulator missed

After the first two fixes, 4,000 schedules passed. That said little: 4 of 22 planted bugs also
survived 1,500 seeds.

| Planted bug | First failing seed, before | After | What changed |
|---|---|---|---|
| Resume with one peer during a change | none | 21 | Schedules that split the group in mid-change |
| Fence from a sealed peer | none | 978 | The same |
| Own clock instead of the median | none | 11 | A wrong clock may cause no takeover at all |
| Expiry by the wall clock | none | 684 | Half the reads aim at the retention boundary |

The run with the new schedules found the third and fourth bugs of the first table. The next four
were outside the simulator's view, because it shared the code's assumptions: it never rolled back a
site file, its faults were shorter than the 10 s timeout, and its plans carried no budget. It now
rolls back site files and checks plans. The retirement race has no schedule of its own.

Some bugs remain rare at random: "two seals are enough" first fails at seed 1,793. The test suite
uses scripted schedules for those.

## The 100,000 schedules

The first full run failed 3 seeds, all in the simulator: it took the minimum of an empty list when the
last fault ended while no node was running. With that fixed, the same seeds all passed. They had not
found the [differing reread](fault-matrix.md), which needs damage on more than one disk.

After the vote log was rewritten, 100,000 new seeds (`--first-seed 7300000`) failed once, at 7399123.
A new member founded revision 3, dropped it for revision 1, which had decided frames, and restarted
before its next checkpoint. Loading the log merged both lists of epochs, and a merge keeps the higher
revision. With decided frames on its disk, the member never dropped it again: it delivered the same
outcomes under the wrong revision and never became ready. The last list now replaces earlier ones.
The bug was older than the new vote log. With the fix, the same 100,000 seeds pass (704,335 faults).

With that fixed, the planted bug "founding by one replica" survived its 500 random seeds: it had only
been caught through the real one. It now has a scripted schedule, with the same checker. A draft of
that schedule showed a limit of founding. If one revision replaces two members, the third loses its
disk, and the three hear each other before any old member, they start a second history.
[founding.md](founding.md) has the fix, and a second bug of the same kind.

Seed 9121123 read a frame as "cannot tell yet" after all faults had ended. Its local record was corrupt, and
the peers had expired it 200 ms before this replica would. A failed read now applies their watermark first.

The same 50,000 seeds found two more.

| Seed | Bug | Fix |
|---|---|---|
| 9137848 | **Two answers for one frame.** A member decided an epoch, and its vote log was then corrupted. It recovered the deciding frame from its own history files, which do not hold the epoch, and passed it on to a sealed member. That lifted the seal, and the two continued in the old epoch. The search of the local files required two peers with the same epochs, but accepted a sealed peer and a heartbeat from before the restart. | It takes the same fresh, conclusive reports as the fence |
| 9138829 | After all three members were replaced, two old frames stayed undecided, and nobody could retire. Removed members sent heartbeats to each other only while they received them, and message loss had ended that. | They keep contacting the members of their epochs |

The first had survived 200,000 earlier schedules, and the Spin models lack that search. Both are planted
bugs now, because a plain regression seed stops covering its case when the timing changes, as 7399123 did.

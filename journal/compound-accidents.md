# Accidents that coincide, and a model of several lost disks

**Problem.** No model covered `disk_losses.py`, five excluded cases had no check at all, and five
single-fault schedules missed their limits.

## The five schedules

All had one cause. An owner that cannot receive never learns its own frames, so it announces none.
Its voters count the votes themselves, but a joining member waited 800 ms behind the gap, and missed
the frames that named it as the owner. A replica now asks its peers for a frame that blocks its
stream. Of 600 new schedules of that pattern, 16 failed before and none after.

## What the new checks found

The counts are of the first 100 schedules of each pattern.

| Case | Found by | Got | Change |
|---|---|---|---|
| A lost disk and a lagging peer restart with slow clocks, and the third node is cut off | 36 schedules, and assertions in 20 more | Delivered frames were decided again | A witness without an anchored clock confirms only together with the third member, and the loss extends to their highest frames. |
| Two nodes run on empty disks, and an original returns within the round | 3 schedules | A result reread as `outage` | A vote carries its disk's loss record. Before, the proposer used the voter's latest heartbeat. |
| A restore while the members are being replaced | 5 schedules | It never finished | The command also sends its permit to retiring replicas. |
| A round starts, two disks are lost, and a restore follows within its 2 s | The model | Two values | Only a round whose phase 1 found the frame uncertain may decide it. |
| A returning disk votes beside the only member that knows of its replacement | The model | Two values | Unfenced votes carry the record too. My first version had left it out. |
| A destroyed node, and copies on both others | 8 schedules | The last results before the copies read as lost | None. One vote cannot prove a decision, so the checker allows those 2 s. |

The record in the vote also removed a rule: a promise no longer waits until the proposer has echoed
a heartbeat.

## Limits

- The model found a case that no rule on the disks can cover: a replacement serves with one witness,
  both disks are then lost, and the original returns. Only the host record reveals it.
- The first model ended at 8 GB with three changes of disk. It now stops where at most one value can
  still be decided, and the checks with three and four changes run their two ballots in turn. Four
  changes with host records still exceed 43 million states.
- With two ballots, removing the restore's rule of two unfenced votes gives no counterexample, so it
  is not listed as a safeguard. Accident seed 53656 shows why the rule exists.

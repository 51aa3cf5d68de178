# Independent attempt to break P2, P3 and P4

**Problem.** The authors of the [accident handling](one-history.md) left several cases open, and no model
covers it. A reviewer who wrote none of it repeated the accidents with the real commands, and read the
register, the configuration rounds and the peer transport for counterexamples.

## What broke

| Steps | Got | Fix |
|---|---|---|
| Restore a site, then move the three original directories back. Or roll back the volumes. | Delivered results reread as `outage` | The host record, below |
| Bootstrap empty disks from an old copy of `admin/` | The same | A history begins at its bootstrap |
| Start copies with an old access list | A revoked token read `/v1/site` | Issued tokens get 503 until a replica is confirmed |
| A node starts with a lower retention period that has since been raised | It expired history, and its peers adopt any expiry | A period outside an epoch needs two members with that site file |
| Add intersections while a member is down, at a binding budget | The new poles' hellos exceeded the budget | Plans reserve them before the epoch |
| Three `set-budget` commands at once | In 2 of 3 attempts the site directory ended one revision behind | Commands save under a lock, and keep later revisions |

## Telling a rollback from a power failure

A snapshot taken at time T has the same bytes as the disk after a power failure at T. Any rule that reads only
the three disks must treat both alike.

| Option | Outcome |
|---|---|
| Never fill a gap unless one member stayed up | Rejected on paper. Every power failure, and two restarts during a partition, would end a replay for good. The last results before the failure would also fall under the stricter rule of a restore. |
| Ask the poles for their newest grant | Not built. It would cover snapshots of whole machines unless the poles reboot too, but filling would wait for the radio. |
| Mark a directory as a copy whenever another one has run on the machine | Rejected on paper. Volumes that return one by one would need a restore. |
| **Keep the vote log's position and the confirmations in the cache directory** | Chosen. The file is mapped, so a vote pays no system call. Without it, behaviour is as before. |

The schedule generator no longer excludes three empty disks in turn. Snapshots of two or three whole machines
still need the marker, because no state on them differs from a power failure.

The host record could excuse `chown -R`, but it reaches the disk up to 30 s late, so a recent copy would pass too.
That false alarm stays: it stops the site and loses nothing.

## The checks

Since copies are recognized, every stale disk in the register schedules was a recognized one, so no random
schedule relied on the fence alone against a rollback. Half of them now leave no trace.

The sector schedules had been narrowed after budget overruns that were called artefacts. With the old freedom,
10 of 45 seeds with added poles and 5 of 45 with queued changes overran. The queued ones were an artefact: the
simulated administrator held a budget change back during a move, which the real command does not. Poles that run
before they are added are one too, but they hid the real overrun above. Both simulators now follow the commands,
and the generator draws binding budgets and any order again. The same 45 queued seeds then passed.

## Rare schedules

Tens of thousands of new schedules found what a few thousand had not:

| Seed | Cause | Fix |
|---|---|---|
| 50017746 | Two replacement disks decided a frame, and the third member had heard of only one. The originals filled it as an outage. | Requiring the third member's confirmation was not enough, because an unconfirmed disk still voted. It now stays fenced. |
| 50025228 | Two originals promised to a proposer that still had their replacements' heartbeats | Every promise waits for the proposer's echo |
| 50021980 | A copy had accepted a decided value again, so a restore found no common ballot and lost it | A vote keeps all its unfenced ballots |
| 50012510 | A rejection named the first higher promise, so a range took one round for each | It names the highest |
| 50014093 | Corrupt headers made a vote file look like another site's from storage format 1 | Only a history of that format is checked so |
| 50011806, 50026707 | The harness read frames before the restore, and lost a second disk while a destroyed node was still a member | It waits in both cases |

## A second review of the harness

Another 100,000 schedules had three failures. Each was a check that demanded more than is promised.

| Seed | Cause | Change |
|---|---|---|
| 60000990, 60002226 | A member failed for 2 s just after `add_intersections`. The epoch needs its seal, as documented, and started 0.5 s and 1 s after the report's fixed 5 s. | The 5 s count from the member's return, if it failed within 1.5 s of the command. Budgets, slow disks and partitions from the poles get no extension. |
| 60003751 | The final read asked for a frame that was never delivered, and was still live when the status showed no missing frame. It became an outage within 2.7 s of its capture. | If a live frame is undelivered, the group must converge again once that frame is no longer live. |

In 60003751, the faults had left median frame durations of 0.3 to 0.5 s. A lost decision blocked the owner's stream,
and with those medians no replica started a round before the frame left the live window. Results were late or
missing until 1.4 s after the last fault. A shorter timeout was not tried, because the same rule keeps an overloaded
group from adding rounds.

| Earlier change | Judgement |
|---|---|
| Accidents wait 1.5 s longer | Replaced. It had the cause of 60003751, and it moved every run past the restore (30 of 30, against 11 of 30), so a frame that read as lost without one could no longer fail a check. The checker now compares the times of the read and the restore. |
| A second disk is lost only once the destroyed node has left | Kept. With and without it, 12 of 33 schedules of that pattern lose the second disk, and 5 find a planted vote without the successor. |
| Added poles start 1 s after their command | Kept. A pole needs a key file, which the command writes last. 22 single-fault schedules also passed without the delay. |

## Left as it is

- A group that starts with all clocks ahead saves future frames. Moving back by itself would give those frames a
  second outcome, so the only way back is a restore.
- A replay stopped at a lost frame. It [now states the gap](snapshot-witnesses.md), where the next item is explained too.
- One restore that copied backups over the old directories, against the runbook, left 125 frames at HTTP 503. The
  likely cause is a newer vote file that survived, so that two replicas took the frames for damaged and refused each
  other's rounds. It did not recur with a site old enough to have both vote files.
- If the site directory is rolled back with the nodes, nothing remembers a later revocation.

## Three large runs of new schedules

| First seed | Schedules | Wrong or lost answers | Other failures |
|---|---|---|---|
| 50,000,000 | About 63,000 | 3, all fixed | Stalls, wrong read statuses and blank frames |
| 60,000,000 | 100,000 | 0 | 1 with blank frames, and 3 in which a check demanded more than the guarantees |
| 70,000,000 | 100,000 | 0 | 3 of timing |

The last run had 50,000 accident, 48,000 register and 2,000 sector schedules. Its timing failures are
open: register seeds 70008281 and 70022993 have 5 and 6 blank frames, and one frame of 70028378 takes
260 ms. It also crashed the evidence check, which had counted the uploads of an intersection without
expected results for another one. The two affected shards passed after that fix.

# Rollbacks that leave no mark

**Problem.** After two or three machines returned from unmarked snapshots, results delivered since the snapshots
reread as `outage`. Copies from 0.1.0 did the same. Recognized copies still accepted revoked admin tokens.

## What cannot be done

Take two runs that are equal until time T. In the first, all servers and poles lose power at T and boot at U. In the
second, the servers are snapshotted at T, serve until U, and are rolled back while the poles reboot. Every machine has
the same state at U, so any rule answers both alike. `outage` is wrong in the second run, so it cannot be the answer in
the first. Likewise, service must resume by itself in the first run with the access list of T, so it does in the second.
A snapshot of memory is worse: the group continues at frame T with other uploads, and nothing in it has changed.

## Options

| Option | Outcome |
|---|---|
| Always decide such frames as lost | Simplest, but every restart of two nodes would leave HTTP 410 in the history. |
| Leave them undecided until an administrator confirms | Undecided frames block the retirement of a replica, and need a person after each power failure. |
| Poles echo the access revision, and a node that is behind stops | Not built. One stolen pole could stop its sector. |
| **Choose between `outage` and lost by witnesses, with a timeout** | Chosen. It changes only the value that a round proposes where it was already free to choose, so the Paxos argument stands. |

The witnesses are two processes, the poles, or two kernels. The kernels need no boot ID, since the monotonic clock
starts at the boot. Without them, a restart of a site without running poles would read as lost. The hello pays for its
three bytes with a tag of 13 instead of 16 bytes, because a longer hello would make the lowest stored budgets invalid.
A pole that lies can turn an outage into lost frames, but cannot outvote a pole that reports a later grant.

Our first rule would have declared frames lost as soon as a pole named a later grant. That is wrong while another round
still recovers the last results before a power failure, so such a report now only withholds the confirmation. Results
that a replica found in its history files, but not in its manifest, did not count as served, and made true outages look
like rollbacks (register seed 137).

## Results

With real pole agents in virtual time, all frames after the snapshots read as lost in eight cases: machines, volumes,
containers and rebooted poles, each 0.8 s and 5 s after the snapshot. Without the witnesses they read as `outage`.

Of 200 accident schedules with the marker removed, 2 still had a differing answer:

| Seed | Cause | Why it stays |
|---|---|---|
| 1007 | All three machines were rolled back and running within 0.2 s, and proposed a live frame again. | No node starts within the 0.4 s in which a frame can be proposed. |
| 1919 | A snapshot held a proposal that lost to a takeover, and the recovery adopted it. | A single vote is also all that remains of a delivered result after a power failure with one lost disk. Dropping it on a pole's word would let a pole delete results. |

## Tokens on copies

`site restore` must authenticate against a list that may be stale, which is why admin tokens were exempt. The commands
now also prove that they hold the root key, and an unconfirmed node answers nobody else. A token from `add-token --admin`
does not come with that key.

## Frames that stayed at HTTP 503 after a restore

A replica whose manifest lists frames that its files lack votes on them only in its own rounds. Two such copies refused
each other for ever. An uncertain frame gets no new value from any proposer, so the refusal no longer applies to it.

## Changes while a node is down

An epoch needs [three seals](epochs.md). Bundles and poses need no agreement, because the register decides one proposal
whatever produced it, so replicas now use them at once while a member is down. Added poles still wait, because grants
name poles by row. So do centres, because a takeover continues from the positions in decided results.

## A change that stalled for 120 s

We ran about 120 schedules of three changes with slow disks and up to 6 ms of CPU time per input. In 18 the last change had
not applied after 60 s, and in each of those no replica was ready, because the whole group had stopped deciding frames.
Seven had no slow disk: a saturated core carried three replicas, and stopped when the fourth joined. The epoch that would
have retired one needs decided frames. That fits a test on a busy machine, but is no proof, and it is not fixed.

# One history, whatever happens to the disks

**Problem.** The register assumed that one disk loses data at a time, and nothing noticed when that was
false. Three nodes on unmounted volumes founded a second history. Three nodes on earlier copies filled
delivered frames as an outage, and accepted revoked keys. Another sector's files were served and copied.

## Who may start a history

[The earlier design](founding.md) rejected a bootstrap command as one step too many, and let the site
file name the founders. That was wrong: a permission in a file is valid at every start.

| Option | Outcome |
|---|---|
| The command sets a flag in the site file | Servers keep old copies of that file |
| The command writes "bootstrapped" into `admin/` | A directory from 0.1.0, or one that lost the file, would allow a second start |
| **`init` writes one file per sector, which the command deletes before it acts; the nodes hold the permit only in memory** | Chosen. Every failure leads to a refusal. |

A stale copy of `admin/` can still start a second history on three empty disks. The random history ID
then keeps the two from mixing.

## Copies that start without a restore command

By content, three copies equal three disks after a power failure. We compared these on paper:

| Option | Outcome |
|---|---|
| Never fill a gap after all three have restarted | Safe even for snapshots, but each power failure would break replay for good |
| Ask the poles which frames were granted | They reboot in the same power failure |
| Compare inode numbers | File systems reuse them, and a copy in place keeps them |
| **Record one file's status change time in every checkpoint** | Chosen. No program can set it. A block-level snapshot keeps it, and needs a marker file. |

A false alarm, such as `chown -R` on three stopped nodes, stops the site until `site restore`, which
then loses nothing that was delivered.

## Frames that two replaced disks may have decided

Declaring them lost automatically would destroy results that an unmounted volume still holds in its vote
log, so they stay undecided until an administrator accepts the loss. A restore keeps a value that two
copies accepted at one ballot, since no other value can have been decided. A value on one copy may have
lost to a takeover, and is not kept.

Five of our first rules were wrong:

- A returning volume counted as having lost all votes up to its return. Volumes that came back one by
  one would then never fill the gap before them. Its loss now starts where the replacements began.
- An empty disk was confirmed by one heartbeat from an intact member. In 1 of the first 600 accident
  schedules, that member crashed before it heard of the confirmation, both original disks returned, and a
  delivered frame was filled as an outage. The member must now hold the confirmation first. That in turn
  stranded three new members whose old ones left too early, so a seal now waits for confirmed members.
- In 2 of 2,400 new schedules, a replacement disk cast deciding votes in the 1.3 s before its confirmed
  frame, which the returning original did not count as lost. It is now fenced up to that frame.
- In 1 of those, a proposer counted the promises of two copies before it had heard their heartbeats. A
  replica that records a loss now promises only to a proposer that has echoed its heartbeat.
- In 3 of 3,000 more, a copy that had forgotten its promise accepted a cut-off owner's old proposal, and
  the restore took that for a majority. Only votes above a fence now count for that rule.

The schedules also showed a case that no rule can catch: service moves to three empty disks in turn, and
all originals return at once. The generator excludes it, and the manual states it.

## Proof of ownership

A tag in each record would cost 22 bytes, and could not protect an index or stop a deletion. A header in
each file, with the owner as the seed of each record's checksum, costs 31 bytes per file. Checking all
headers at start-up would take two reads per segment, 12,700 for 30 days of one sector, so history files
are checked when they are used.

## Schedules for whole sectors

The first generator reported budget overruns in 9 of 45 seeds. All had a budget change queued behind
another change, which the report expects within 5 s, or poles that the simulator runs before their
intersection is added, whose hellos no plan reserves. The generator now avoids both.

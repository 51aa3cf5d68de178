# A restore takes its site from the data, and additions after it get fresh IDs

## Problem

A restore started its generation from the newest site file that a node or the site directory had. The manual's remedy for an old site directory
deletes the nodes' copies, so that file could be months older than the results. Tester models showed four effects on real processes: 314 of 314
backed-up results deleted, 31 of 31 frames of one intersection served as another's, a restore that could never finish, and an archive that merged two streets.

## What the data knows

Each replica's vote log holds its newest epochs, and an epoch holds the whole sector: intersections, poles, key salts, budget, members and retention period.
The restore read them only after it had started the generation, only for the sectors that the site named, and only to reserve IDs.

| Option | Result |
|---|---|
| Refuse if the data is later than the file | The operator has no later file, so the backups could not be restored. |
| Correct the site in a second revision, as before | Too late for the retention period, which applies as soon as two nodes share the first one. A round also refuses node IDs that the site never had. |
| Keep the site part of `configuration.json` in the remedy | It does not cover a change that runs during the backups, or a damaged file. |
| Move a forgotten sector's directory aside | No wrong answer, but the restore would drop results that it has. |
| **Read every directory's newest epoch first, and merge them into the first revision** | Chosen. `GET /v1/admin/epochs` reads the disk, so it needs no running replica. |

The rules are in `admin/restored_site.py`:

- An epoch with a higher revision than the file replaces its sector's settings. The replicas stay the file's. [Node changes do not count](bug-node-change-hides-later-settings.md) towards its revision.
- A sector that the file lacks is added. Its map is not in the epoch, and comes from [an index](bug-restore-loses-maps.md).
- Unknown members count as removed and destroyed. They cannot run without an entry in the site, and their volumes can be imported.
- The retention period is the longer of the file's and the newest epoch's, **also if the file is later**. Comparing revisions was the first idea, but `add-node` before a restore raises the file's revision
  without any knowledge. The cost is that a period that was lowered after the backups must be lowered again. The command says so.

## IDs that nothing remembers

If the backups and the site directory both predate an addition, only an archive, a token or a subscriber still has its ID.

| Option | Why not, or why |
|---|---|
| Let the archive key by ID and generation | It protects the archive, but not a signal adapter that is configured with the ID. |
| Derive every added ID from the name and the centre | Repetitions would get their old IDs by themselves, but every ordinary addition would get a 7-digit ID, against the released manual. |
| Start at a number that grows with time, as revisions do | 24 bits give one ID a minute for 30 years, and two restores within an hour would overlap. |
| **Start at a number that follows from the generation** | Chosen. It needs no new field. Two generations that add n intersections in all overlap with a probability of about n in 15 million. |

The command cannot tell a repetition from a new intersection, so the operator states it with the column `former_intersection_id`. A new sector with such an ID starts with its retention period
as lost frames, which an import can fill. The same applies to an intersection whose name is a number, whose earlier frames then read 410 instead of 404. Both end one retention period after the restore.

Pole IDs [followed later](bug-forgotten-pole-ids-reused.md). Sector IDs that no data remembers are still assigned again, because they are port offsets;
an import matches sectors by their intersections, and a new sector is refused while a node has results under its ID.

Nothing here was timed. No frame path changed.

# Two shards listed one near miss twice

**Found by** a tester model, as a lead. Centres under 80 m apart share ground, and the archiver keeps one row per pair of IDs. IDs belong to a shard, and each shard is archived by itself, so both rows stayed, in the list and in both rates.

| Option | Why not, or why |
|---|---|
| The archiver gives a conflict to the nearest centre | It needs no other shard's data, but deletes a conflict for good whenever only the farther intersection has observed it. |
| The archiver reads the other shard's minute | That may not exist yet, and a file would depend on the order of the archivers. |
| **The query matches the rows** | Chosen. It deletes nothing, and corrects earlier archives. A day with a match is summed from its episodes instead of its totals. |

Two rows match if they have one kind, and agree in time, severity and position. Each row matches once. An episode below 0.5 has no stored position, so only the rest applies to it.

**The limits.** We archived 16 intersections of the field world for 300 s, twice with the same traffic but other pole positions and noise (seed 901), and once with other traffic (902).
Each had about 360 conflicts and 155 unlisted episodes. Laying other traffic on the same centre is the worst case for false matches: all ground is shared, at 270 conflicts an hour.

| Frames apart, and ratio of severities | Same traffic: listed pairs matched, of 341 | Other pairs, of 142 | Other traffic: listed pairs | Other pairs |
|---|---|---|---|---|
| 15, with any severity and any kind of two vehicles, if both are listed; otherwise 5 and 2 | 341 | 137 | 10 | 7 |
| 15 and 3 | 339 | 140 | 6 | 19 |
| **8 and 2** | 339 | 139 | 1 | 11 |
| 5 and 2 | 338 | 137 | 1 | 7 |

The simulator has no traffic that two shards share, so this was not run on a cluster. A query knows only the newest centres. Rows from before a centre moved by over 3 m may therefore not match, and then both stay.

**Cost.** Only shards with such a neighbour read more. For a month of 200 intersections, where every shard has one, the ranking took 1.6 to 1.9 s instead of 0.7 to 0.8, and the worst 1,000 conflicts 1.7 to 1.8 s instead of 1.0 to 1.2.
With centres 95 m apart, both were unchanged. `benchmarks/study_speed.py` had all centres at one point, and now has the first layout.

**Tests.** `tests/archive/test_close_shards.py`.

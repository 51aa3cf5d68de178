# Two shards list one near miss twice

**Found by** a tester model, as a lead. It is open. Centres under 80 m apart share ground, and the archiver keeps one row per pair of IDs. IDs belong to a shard, and each shard is archived by itself, so both rows stay. The expected failure `two_shards_list` shows it with scripted results.

No fix was built. Giving a conflict to the nearest centre needs no other shard's data, but deletes it for good whenever only the farther intersection has observed it. Matching rows by time and position in the query would be safe, but the rankings read daily totals that have neither.

# snapshot-unrecognized-outage

**Found by** a tester model, who predicted four triggers from the code and showed each on ext4 images.

**Symptom.** After all volumes returned to snapshots, service resumed by itself. Delivered results reread
as `outage`, and a revoked token worked.

**Cause.** The host record described only the directory that had run last. An empty volume, a backup, an
older snapshot or a `chmod` overwrote it, and a different fingerprint then counted as "not rolled back".

**Fix.** The record keeps the highest position of each directory that has run on the machine, up to 17,
and the confirmations of all of them. A directory that is behind its entry, or has none, is a copy.

- A recognized snapshot rewrites its `identity`, and so gets an entry of its own. With one entry for
  both, it would be behind at every restart, and later pass the position of a newer snapshot.
- A `chmod` under a running node replaces the entry, since no original can return with the old time.
- The record states the frame at which it was created, and a kernel confirms no earlier outage. Before, a
  machine without a record could vouch for a rollback on its second start.

We rejected one counter for all directories of a machine, which is simpler. An original that returns
after an empty replacement would count as a copy, and the site would need `site restore`.

The register's rules are unchanged: `losses.pml` already takes a copy as recognized.

**Cost.** One `msync` in the cache directory when another directory starts. The record gains two fields,
and those of 0.2.0 still load. A volume that ran on another machine and comes to one that knows only
other directories counts as a copy until a peer confirms it.

**Test.** `tests/replication/test_host_record.py`. `MemoryDisk` now keeps the change time of a rewritten
identity file in its snapshots, as a volume does.

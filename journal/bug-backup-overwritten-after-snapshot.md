# backup-overwritten-after-snapshot, backup-copies-damage, interrupted-first-backup-unusable, backup-omits-bundles, backup-refused-after-upgrade

**Found by** a tester model, on real nodes.

| Symptom | Cause |
|---|---|
| A run on a rolled-back volume destroyed the newer backup, and exited 0. | A snapshot keeps the change time by which the source was identified. |
| A truncated segment replaced its good copy. | Any file that differed was replaced, unverified. "Expired" meant older than the source's oldest file. |
| An interrupted first run restored nothing. | The vote log, with the epochs, was written last. |
| After `site set-bundle`, no restored replica started. | `bundles/` was not copied. |
| A directory that a replica had left under 0.1.0 blocked the node's backup. | Every `sector-*` had to have an `identity`. |

**Fix.** The command no longer copies history files. It appends the verified records that the backup's
manifest lacks, with the code that a replica uses, so no run can make a backup hold less. It writes the
source's vote log first and after every 16 MiB, with a manifest of what the backup really holds. Segments are
deleted by the source's durable expiry frame, and before the copy, so that a full backup disk recovers.

- A source is also refused if it has a `restored` marker, lacks a frame or an epoch of the backup, or has
  another outcome for the backup's newest frame.
- The command exits 1 if the backup lacks a frame: the source is damaged, still rebuilding, or running
  without saving. A running node must save a frame during the run, and that frame must be current by the
  machine's clock. Without the second condition, a tester model got exit 0 from a node that resumed after a pause
  (backup-of-paused-node-exits-0).
- It copies the bundles, and a node saves every bundle that it needs in its data directory.
- It covers the sectors that the stored configuration assigns to the node, and reports one that is absent.

We rejected the smaller fix of replacing a file only by an extension of it. A segment that the node has
repaired is no extension of its old copy, so every later run would have failed.

**Cost.** On a running node the command waits up to 2 s for a new frame, and 30 s if none comes. A backup's
files are no longer identical to the server's; their format is unchanged. The first run on a backup of 0.2.0
reads all of it once. Bit rot in a backup that changes neither size nor time is found only by a restore.

**Test.** `tests/server/test_backup.py`. The tester's script for the interrupted run killed the command at a
counted `rename`, which history files no longer need. We also ran a copy that kills it at the first `rename` after the history.

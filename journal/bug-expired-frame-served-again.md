# expired-frame-served-again, restore-unexpires-frames

**Found by** tester models, with retention periods of 20 and 30 s.

**Symptom.** Frames that had read 410 read 200 again: on a node that returned while its peers were down,
and on all nodes after a restore.

**Cause.** A read compared the frame only with the local expiry frame, which advances by the served frames
that the replica knows. It knew neither those of its absence nor those that the restore had lost.

**Fix.** A read of a frame that is older than the period first applies the peers' expiry. A replica that is not
following the service then asks whether the frame would have expired had the service continued: until now if
it reaches no confirmed peer, and otherwise for the 3 s that a disk may lack. If so, it answers 503.

The host record keeps the highest expiry frame, and a directory that is behind it [adopts that](bug-older-backup-host-unexpires-frames.md).

**What failed.** We first counted the frames that `site restore` declares lost as served, up to the administrator's clock. A tester
model then restored a site whose nodes and command shared a clock 40 days ahead (restore-with-clocks-ahead-deletes-history), and
all history was deleted. No clock plays a part now.

Another tester model saw that rule expire results by the backup's shorter period (restore-expires-by-old-retention). Without it, the old
period still applied until the new epoch began. A longer period now applies as soon as a replica has the site file.

**What no node can know.** A lone node has not heard of a shorter period that was set in its absence. Machines
that return from unmarked snapshots cannot tell that from a power failure, in which nothing expired. Backups on
new machines cannot tell a long service from a long outage, or from wrong clocks. Refusing these cases would take every read from a lone node, and the oldest results after every outage.

**Cost.** A lone node withholds as much of its oldest history as it has been alone. The frames that expired in
the last 0.6 s before a failure may be in no host record.

**Test.** `tests/replication/test_retention.py`.

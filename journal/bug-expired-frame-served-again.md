# expired-frame-served-again, restore-unexpires-frames

**Found by** tester models, with retention periods of 20 and 30 s.

**Symptom.** Frames that had read 410 read 200 again: on a node that returned while its peers were down,
and on all nodes after a restore.

**Cause.** A read compared the frame only with the local expiry frame, which advances by the served frames
that the replica knows. It knew neither those of its absence nor those that the restore had lost.

**Fix.** A read of a frame that is older than the period first applies the peers' expiry. A replica that is not
following the service then asks whether the frame would have expired had the service continued: until now if
it reaches no confirmed peer, and otherwise for the 3 s that a disk may lack. If so, it answers 503.

The frames that `site restore` declares lost count as served. They count only up to the administrator's
clock, and once a new frame has been served, so a restore with wrong clocks on the nodes expires nothing early.
Frames that are lost for want of a witness do not count, because a start with clocks ahead produces those too.

**What no node can know.** A lone node has not heard of a shorter period that was set in its absence. Machines
that return from unmarked snapshots cannot tell that from a power failure, in which nothing expired. Refusing
both cases would take every read from a lone node, and the oldest results after every outage.

**Cost.** A lone node withholds as much of its oldest history as it has been alone. A restore from a backup
that is N days old expires its oldest N days, even if the site was down for that time; the backup keeps them.

**Test.** `tests/replication/test_retention.py`.

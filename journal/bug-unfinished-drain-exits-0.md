# `status` predicted survival, and `drain-node` exited 0, while a node was still needed

This covers `unfinished-drain-exits-0`, `full-disk-replica-counts-as-ready`, `restore-after-move-false-survival` and `cut-link-false-survival`.
Tester models found all four on real processes: `status` said "Survives: yes", they stopped that node, and the sector stopped.

A replica was ready if it *learned* live frames. So does one with a full disk, and one that is not yet a member. The forecast counted those
replicas by the site file, not by the epoch in force, and never asked whether the survivors reach each other. Separately, a command skipped
every move that an outage had stalled, also if that move was its own purpose.

- A replica is ready only if it is a member of the current epoch and its disk takes votes. A joining one says why it is not. One that has left is
  not ready either, but does not make its node unready while it hands over its history.
- The forecast takes the members of the newest reported epoch, and needs two ready survivors that receive from each other. A sector that is
  already stopped makes every loss fatal; before, it was left out. `status` names a cut link, and a member that runs no replica.
- A command waits for its own moves: those that it starts, and those off the node that it drains or removes. `rebalance`, and `apply` without edits, wait for all.
- The report's remedy for a restore was a message. Instead, `site restore` lists the copies' members as retiring again, or as destroyed if they
  were removed since, so that the move repeats by itself.

Tests: `replication/test_readiness.py`, `server/test_site_summary.py` and `server/test_unfinished_moves.py`.

Cost: `/readyz` is 503 with a full disk, and for the few seconds until a new replica is admitted. A move is refused while a replica that stays has
a full disk; it could not have finished. Such a restore takes one more revision. No format changed.

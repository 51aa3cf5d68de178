# A deleted cache directory blocks revocations while one node is down

**Found by** a tester model, on real processes.

**Symptom.** One node is dead. A second restarts on its intact data directory, without its cache directory. `keys revoke-token` and
`site replace-node --destroyed` then exit 1, and the token stays valid. docs/try/first-run.md said that the kernel cache may be deleted,
and that is the same directory, both by default and in the unit file.

**Cause.** Since 057555c, `select_vote` takes `lacks_earlier_votes` from the cache directory alone, so the intact vote file does not count.

**The vote cannot simply count.** In another run, n1's volume is snapshotted while it is stopped. It runs again, cut off from n0, and decides a change with n2. Then n2 fails, and n1 starts
from the snapshot without a cache directory. n0 and n1 hold the same bytes in both runs, so a round of these two would give one revision two contents.
A machine ID in the vote file was rejected: containers share it, and one with a restored volume and a new cache directory is exactly this case.

**Fix.** The two urgent changes do not need that vote.

- Revocations commute, so they need no revision. If a quorum answers but cannot rule out a successor, the command adds them to a set that only grows, and exits 0 once a quorum has saved it.
  Nodes merge that set by union whenever they exchange a configuration, also a conflicting one, and enforce it on any access list. Both of a node's directories, its backups and the site directory hold it.
  A pole's entry is a lowest key generation, taken from the clock, so it also ends a key that the unknown successor has issued.
- A voter that the change declares destroyed counts as if it had answered from an empty disk. That was the manual's remedy, which needed a server at the dead address.

**Cost.** One optional field in `configuration.json`, in the exchanged document and in an announcement. A token is revoked by its digest, so a namesake from the unknown successor stays valid.

**Open** (`deleted_cache` in `tests/known_issues/`). By the argument above, other changes wait until the third node returns or is declared destroyed.

**Tests.** `tests/server/test_merged_revocations.py`.

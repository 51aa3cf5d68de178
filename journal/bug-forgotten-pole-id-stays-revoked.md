# A new pole inherits the revocation of a forgotten pole with the same ID

**Found by** a tester model, on real processes. A regression of [this fix](bug-given-up-line-wins-after-restore.md).

**Symptom.** A pole was added and revoked after the backups, and a restore with an old site directory forgot it.
The nodes refused the key file of the next pole with that ID. `status` names the pole and `keys add-pole`.

**Cause.** Merged revocations are indexed by pole ID alone. A restore does not reserve those IDs, and a new pole starts at key generation 0.

**Open.** No fix has been attempted. Dropping the revocation would make the revoked key valid if the same pole is added again.
Candidates are to record the key salt in each revocation, or to reserve the revoked IDs in the restore.

**Test.** `tests/known_issues/test_forgotten_poles.py`, an expected failure.

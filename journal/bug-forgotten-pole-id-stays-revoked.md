# A new pole inherits the revocation of a forgotten pole with the same ID

**Found by** a tester model, on real processes. A regression of [this fix](bug-given-up-line-wins-after-restore.md).

**Symptom.** A pole was added and revoked after the backups, and a restore with an old site directory forgot it.
The nodes refused the key file of the next pole with that ID. `status` names the pole and `keys add-pole`.

**Cause.** Merged revocations are indexed by pole ID alone. A restore does not reserve those IDs, and a new pole starts at key generation 0.

**Fix.** A change that adds a pole whose ID is revoked first decides a new key generation for that ID, as `keys add-pole` does.
The new key file works, and the revoked one stays refused even if the same pole is added again.

Rejected: reserving the ID, which would shift the IDs of forgotten poles that are added again, and so invalidate their key files.

**Cost.** One more access revision in that case, and `keys list` shows the pole as "key replaced". A revocation that only a stopped node knows
when the pole is added still applies after that node's return; `status` then names the pole and `keys add-pole`.

**Test.** `tests/server/test_forgotten_poles.py`.

# `status` reports a pole with a revoked key only as silent

**Found by** a tester model, as a lead.

**Symptom.** A pole's key was revoked between two restores from the same backups. The nodes correctly refused it after the second,
but the restored `access.json` listed no revocation, and `status` said only "is silent".

**Cause.** The status did not tell a pole that sends nothing from one for which the nodes have no key.

**Fix.** It now says that the pole has no valid key, and names `keys add-pole`.

**Cost.** One more field in the status of a sector.

**Test.** `test_revoked_key_is_refused_at_once_and_new_key_is_accepted` in `tests/sector/test_ingest.py`.

# A pole key that was replaced or retired is valid again after a restore

**Found by** a tester model, on real processes.

**Symptom.** `keys add-pole` or `keys retire-pole-keys` ended a key. After a restore with an older site directory, the nodes fused that key's
uploads again although their cache directories were intact, and `status` said nothing.

**Cause.** `extract_decided_revocations` recorded only the poles of `keys revoke-pole`.

**Fix.** It records the oldest valid key generation of every pole. An unfinished rotation still revokes nothing.

**Cost.** After a restore that gives up a finished rotation, each of its poles reads as revoked. They need the later `access.json`, or `keys add-pole` each.
The merged revocations have an entry for each pole whose key was ever replaced.

**Open.** A retired root key or authority still returns with such a restore (`tests/known_issues/test_retired_root_key.py`). On real processes, the node
token of the retired root key got 401 before the restore and 200 after it. Two prototypes added the IDs of retired root keys to the merged revocations,
and neither was kept.

1. *Nodes drop a retired root key altogether.* The token stayed at 401, but the site could not be restored: `site restore`, `status` and `keys rotate-root`
   all failed with HTTP 503. The old site directory has no other root key with which to pass the check of an outdated access list.
2. *Nodes only derive no pole key from it.* The restore succeeded and the poles had no valid key, but the node token still read the configuration.
   `status` advised `keys add-pole`, which exited 0 although it derives the key from the same retired root key.

A complete fix needs a restore that issues a new root key and new node secrets, and a change of the stored and exchanged revocations.
Nothing was prototyped for the authority: the old site directory trusts no other, so it needs the same.

**Test.** `test_pole_key_that_a_given_up_line_ended_stays_invalid` in `tests/server/test_given_up_lines.py`.

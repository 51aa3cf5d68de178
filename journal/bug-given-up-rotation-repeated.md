# A command repeats a key rotation that a restore gave up

**Found by** a tester model, on real processes. A reviewing model supplied the lead on the pole files.

**Symptom.** A site was restored with an old site directory. The next command in a directory that still had a later root rotation sent it, which locks out the poles.
Beside a given-up `site.toml`, `keys revoke-token` also rewrote or deleted pole files according to that file.

**Cause.** Every command adopted a later `access.json` as a whole, to keep its revocations. When saving, it took a later site file for that of a concurrent command.

**Fix.** Once a replica is confirmed, only `site restore` sends a later access list that does more than change tokens and revoke poles. The other commands exit 2 and name both remedies.
They cannot choose: after a rollback to unmarked snapshots the files look the same, but the poles have the later keys. A revocation beside a later site file writes only `access.json`,
unless the nodes have other keys. That shows that the file was given up, so the pole files then follow the running site.

**Cost.** After such a rollback, a directory with later keys needs `site restore` before any other command.

**Tests.** `tests/server/test_restored_keys.py`.

# `keys revoke-pole NAME` revokes another pole before a restore

**Found by** a tester model, on real processes.

**Symptom.** Two names were swapped after the backups, and the nodes started from the backups. Before `site restore`, `revoke-pole` and `add-token --intersection` exited 0 for the other ID.

**Cause.** These commands accept a later site file, and resolved names only in the nodes' older site.

**Fix.** A name that has another ID in a later site file is ambiguous: the command exits 2 and lists both IDs. Preferring the file would be wrong where a restore has given it up.
`id:N` and names on which both agree work as before.

**Cost.** The operator repeats such a command with `id:N`. So too if the later file is invalid.

**Test.** `test_name_with_another_id_in_a_later_site_file_is_ambiguous`.

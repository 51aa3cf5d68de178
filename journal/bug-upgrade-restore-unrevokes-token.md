# After the upgrade from 0.1.0, a restore erased a revocation

A tester model restored copies from before a revocation, with the current files of 0.1.0. `site restore` called `access.json`
hand-edited and advised `site apply`, which overwrote it with the copies' older list. The revoked token worked again.

There were two causes. Files of 0.1.0 have no lineage, and only a node's stored copy was ever given one. And a command that could not
use the local access list dropped it silently, and then saved over it.

- A file without a lineage now counts as decided if the site was created by 0.1.0, no later version has changed the running
  document, and the file is equal to it or newer. Sealing every such file at load would have let a hand edit take effect.
- No command replaces an access list that may hold a revocation unknown to the nodes: one with a higher revision that is damaged, or
  one from another line of changes. It stops, and says how to go on. `site pull` takes the directory's lock too, and works without the file.

`test_restore_accepts_files_of_release_0_1_0_and_keeps_their_revocations` and
`test_no_command_overwrites_an_access_list_with_a_lower_revision` in `tests/server/test_key_accidents.py` show it. No format changed.

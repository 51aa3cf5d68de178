# restore-revives-lost-bundle, restore-revives-lost-root-key

**Found by** a tester model, on real processes.

**Symptom.** One change followed a backup of the nodes and the site directory. `site restore` applied it again and exited 0. After
`set-bundle` no replica could start, and after `rotate-root` no pole key could be issued.

**Cause.** The cache directories still held the accepted change, and the round with which the restore ended decided it, although its
bundle or secret was lost. Any other command on the copies would have done the same.

**Fix.** A vote says whether its accepted change came only from the cache directory. If all votes on it do, the proposer decides it only if
the files that its command created still exist: a root key, an authority's key, a new sector's marker or a bundle.
Otherwise a restore, or a change on copies that await one, gives it up and says so, provided that all voters answer. `site pull` leaves it alone.
The restore runs that round before service resumes, and saves a change that returns, so a lost revocation applies before any token is served.

**lost-add-node-blocks-revocation.** A node's key was on that list at first. The next tester model added a node during an unmount, after which no other site directory
could revoke a token. The site runs without that key, so the change is now decided again.

**pull-erases-remembered-revocation.** The same tester showed that a `site pull` before the loss clears the remembered change. The manual had called that memory
certain for one commit. It is a by-product of the votes, and the remedy remains to repeat the revocations.

**Cost.** With a voter down, such a change blocks commands until that node or the missing file is back. Votes have one more optional field.

**Tests.** `tests/server/test_lost_changes.py` and `tests/server/test_lost_rounds.py`.

# K10: a node that loses its disk forgets its vote on a change

A reviewer model found the argument in this journal. Two nodes decide a change while the third is down. One of the two
loses its disk and restarts without that change in its site files, and the other goes down. The empty node and the third can then decide other content for the same revision.

**Fixed where the machine remains.** A node also writes its vote, with the revisions on which it voted, to its cache directory, and answers from the later of the two copies.
If it has voted in a later round than its configuration reaches, its promise counts only when every voter answers. That covers a swapped, unmounted or rolled-back volume.
It costs one more flushed file per vote. The tests are the last four in `tests/server/test_configuration_rounds.py`.

**host-vote-index-forks-revision.** A tester model of that fix got two contents for one revision with the cache directory intact. The file held the sum of the site's
and the access list's revision, and a command combined an older site with a newer list, which gave the same sum. The two are now compared separately.

**old-site-restore-blocks-changes.** The next tester model restored a site with an old site directory. The nodes then counted only with all voters, for good, so one
dead node blocked every command. A node now forgets the later revisions when it accepts a proposal, and `site restore` runs such a round. [A later fix](bug-restore-revives-lost-change.md) limits which commands may.

**Open where the cache directory is lost too,** as `test_revision_keeps_its_content_after_a_forgotten_vote` in `tests/known_issues/` shows. The two survivors then cannot tell this from the case in which no change was made. So the only safe rule is that an emptied node does not vote until it has heard from every other voter. This was designed, and not built: if the other node is dead for
good, it blocks every revocation, and also the `add-node` that must precede `--destroyed` on three nodes. Ending that wait needs a new way to declare a node destroyed.

What limits it today: a node that starts with the current site files knows every finished change, a command sends its directory's newer access list before it proposes, `status` names a node with other content, and such a node stops serving
once two peers have a newer access list.

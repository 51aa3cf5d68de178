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

**Fixed where the cache directory is lost too.** The two survivors cannot tell this from the case in which no change was made, so the emptied node must not count.
A node that finds no vote in either directory, or only a `cp -a` copy of one, marks its vote with `lacks_earlier_votes`, durably. Its promise counts only if the unmarked
voters that answer have half of the weight, and so intersect every quorum, or if all voters answer. It accepts only a ballot that it has promised since the loss.
The mark ends with such an acceptance, or when the node has fetched the votes of such a set of peers on its own configuration, and has taken their highest promise and accepted proposal.
It asks for them every second. A new site's nodes look the same, so `site bootstrap` ends with an empty round.

The rule had been rejected at first, because it blocks every change if the third node is dead for good. But two of three disks are lost then, and the manual's remedy for that
works: an empty server under the dead node's name and address lets all voters answer.

**restore-cannot-replace-dead-address.** A tester model of that fix restored two nodes on new machines, and could not replace the third, whose address was gone.
If every node that answers has a copy or an empty directory, and one a copy, marked votes now count for a change of the node list. Several disks are lost then, so no guarantee for one lost disk is affected
(`test_copies_on_new_machines_replace_a_node_whose_address_is_gone`).

**Cost.** With one of three machines new and another down since before that, nothing can be changed or revoked. There is one more endpoint, and one more optional field in a vote.

**snapshot-vote-passes-for-current.** The model that wrote this rule noted that a volume snapshot on a new machine keeps its files' times. Only the cache directory's copy now clears the mark,
and the operator's `restored` marker sets it if that copy is no later than the snapshot's. So a node whose cache directory was merely cleared, or is read-only, also has to catch up after its start.

**Limit.** An unmarked snapshot of a whole machine, and one of a version that kept no vote in the cache directory, still pass for current.
The two survivors serve their old access list until the third node returns, since neither knows of another.

**Tests.** `tests/server/test_forgotten_votes.py`. The in-process fixture now lets its three new nodes hear each other first, as a bootstrap does.

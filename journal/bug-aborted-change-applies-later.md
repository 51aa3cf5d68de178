# An interrupted change that `site pull` did not show was applied by a later command

A tester model interrupted `remove-intersections` after the votes. `site pull` showed the old revision, and a later `add-token` removed the intersection for good. Only a proposer
sends a decision, and a pull did not look at the open round.

A pull now runs that round. If a quorum reports an accepted change, the pull finishes it and says so. Otherwise it has the quorum accept an empty value. A promise alone would not do: a node that is down may have
accepted the change, and a later proposer would have to adopt it. The empty value has a higher ballot and decides nothing, so it costs no revision. It is safe, since it is proposed only where Paxos shows that no lower ballot can decide.
Without a quorum, the pull still writes the files, and says that a change may yet apply.

`test_change_that_a_pull_has_not_shown_never_applies` interleaves pulls with lossy commands on 200 seeds, and `test_pull_finishes_or_voids_an_interrupted_change` has both cases. No format changed. A pull takes two more requests per node.

# The loss of one zone blocked every change

A tester model added a fourth server to a site with three zones, and then stopped the zone with two. Results continued, but no revocation, `add-node` or
`--destroyed` could get its three votes of four.

Voters now have weights. They are equal unless one zone has half of the voters or more. Then that zone weighs just less than the others together, so the rest can outvote
it, and it can outvote any other zone with the help of a third. The weights follow from the preceding configuration, so all proposers of a round use the same, and any two quorums intersect.

A majority of zones, each by its own majority, was the other option. With two nodes in each of three zones, it stops when two nodes of different zones are down, which a plain majority survives.

`test_quorum_survives_the_loss_of_any_zone` in `tests/server/test_configuration_rounds.py` shows it. A zone with most of the nodes can no longer decide alone. Commands of 0.2.0
count the old way, so all administrators must upgrade before such a site is changed.

# A node that was cut off from one radio sector of a shard was never passed over

**Found by** a tester model, on real nodes with a route removed.

**Symptom.** With `routing = "owner"`, the sector abstained for as long as the cut lasted. With `pair` and a small budget, 11% of its outcomes abstained, against 3% in a shard of its own.

**Cause.** One upload from any radio sector marked a node as delivering.

**Fix.** Losses are counted for each radio sector. A node that is excluded for one is readmitted only by a hello from that one, or it would be probed every 2 s.
An owner that gets nothing from one sector hands over only if a peer has relayed a later hello from it. Otherwise a failed uplink, which no node can help, would move the roles of the whole shard.
That hello takes up to 1.5 s, and the first version waited for it again each time the primary was tried anew. An owner that has long heard the sector only through peers now hands over without it.

**Cost.** The owner of a shard with several radio sectors parses each relayed log once more: 52 µs per frame instead of 9, with eight poles on a busy machine.

With `owner`, the script's abstains fell from 100% to 0.4%, and with `pair` from 11% to 3.0%.

**Tests.** `test_node_that_is_cut_off_from_one_radio_sector_of_a_shard_is_passed_over`, `test_radio_sector_that_is_down_changes_no_role` and `test_node_is_readmitted_once_it_hears_the_radio_sector_again`.

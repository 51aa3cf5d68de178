# A node fault just after a move between workers made frames late

**Found by** a tester model, on real processes without any distance. The standby moved, the primary failed 0.25 s later, and three or four frames were late in 3 of 3 trials.

**Cause.** The three open plans named the old run as standby. The new run had none of them, and the third member relied on them, so nobody started a round until the frames were late.
A sweep in virtual time showed the same for a moved owner: its standby asked only the third member, even if that had failed, and the third member waited for a failed standby.

**Fix.** Once a peer has a new incarnation, the third member also watches the frames that were planned before, and takes over at the last moment. A takeover from a restarted owner asks that node too.

| Moved | Failed | Late frames with the fault 0 to 300 ms after the move | After |
|---|---|--:|--:|
| Owner | Standby | up to 4 | 0 |
| Owner | Third | up to 5 | 0 |
| Standby | Owner | up to 3 | 0 |

Each row has 33 instants. Five real trials of the tester's script then had no late frame. Such a takeover may lack uploads, and then abstains with `failover`.

**Rejected on paper.** The new run could fetch the open plans. That takes a round trip more, and would start its stream with frames that are already late.

**A regression.** The rule first applied at any distance. A second tester model then saw late frames in 5 of 37 real moves at 58 to 60 ms without any fault, against none of 34 before.
There, the third member's last moment precedes the healthy peer's proposal, and preempts it. The third member now takes this role only among near members, so the bug remains across zones.
`test_move_among_distant_members_makes_nothing_late` covers the regression.

**Test.** `test_node_fault_after_a_move_of_the_owner_or_standby_makes_nothing_late`.

## Across zones (open)

In virtual time, a move of up to 200 ms now makes nothing late beside a fault, and one of 300 ms makes one frame late. A real move at round trips of 40 ms takes longer, since the new worker must first connect.

**Attempt.** `experiments/preconnected_workers.patch` keeps a link between all workers of all nodes. Four real faults at 0 to 50 ms after the revision had 4, 8, 1 and 2 late frames without it, and 2, 2, 0 and 1 with it, in one run each.
The 8 were probably behind a frame on which the old run had voted. It was not kept: frames are still late, and each worker would hold two links to every worker of the site.

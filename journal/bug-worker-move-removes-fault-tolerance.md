# One node fault during a move between workers stops the shard

**Found by** a tester model, on real processes. It moved a replica to another worker of its node with `site apply`, and killed another node. `site rebalance` makes such moves too.

| Kill of the other standby, after the revision | Late or missing frames, and lost ones, in two runs before | After |
|---|---|---|
| 0 s | 19 and 26; 4 and 5 | None |
| 0.3 s | 6 and 16; 1 and 1 | None |

A kill of the primary after 0, 20, 50 and 100 ms now makes nothing late either.

**Cause.** The move restarts the replica, and every start counted as a possible loss of votes. With only one peer left, the fence then lies 1.3 s ahead. The new run was also no witness of the frames around its start, so those were lost.
And if the old worker still held the sector's port, the new one tried again only after 250 ms.

**Fix.**

- The stopping run leaves one number in memory that the node's workers share: the newest frame on which it or an earlier run may have voted. The next run takes it as its fence, and is a witness of all later frames.
  That says nothing about the disk, so it holds for any disk. Only the holder of the sector's port touches the number, and each start consumes it, so it never passes over a run.
- A first start tries the port every 2 ms.
- A proposer repeats its open requests to a peer that has just got its fence, instead of after 400 ms.

**Rejected on paper.**

| Option | Reason |
|---|---|
| Go through a spare node | A site of three has none, and it copies the whole history. |
| Let both workers vote during the move | A member is a node, with one directory and one port for the sector. |
| Hand over the acceptor's whole state | Votes that are held or being written would need a safety argument of their own. They concern one frame at most. |
| Never move between workers | On three nodes, `rebalance` could then only reorder priorities. |

**Checks.** In 600 register, accident and compound schedules each, three quarters of all stops passed on their bound, whatever then happened to the disk. A first version failed one: it took the bound as its first witnessed frame even if its own start was earlier.
The final version passed 1,800 on new seeds, with 3,766 inherited bounds. A [later review](bug-worker-move-mixes-budgets.md) added the rule to the Spin models, and found two gaps.

**What remains.** The new worker cannot vote until it is connected to a peer and has had an answer. At round trips of 10, 40 and 40 ms, a kill at the instant of the revision made two frames late, and lost none. Later kills made none late.
A frame on which the old run had voted, and that is undecided at a simultaneous fault, still has only one witness. Moves of many or large shards at once were not measured.

**Cost.** No format changed. A sector whose port another program holds delays a worker's other starts once, by 250 ms.

**Tests.** `tests/sector/test_worker_move.py` and `tests/replication/test_vote_bounds.py`. `test_node_fault_during_a_slow_worker_move_makes_nothing_late` is expected to fail.

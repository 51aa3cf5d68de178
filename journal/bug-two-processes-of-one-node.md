# Two processes of one node displaced each other, or forked the history

**Found by** tester models: `outside/cloned-node`, and a later run with a partition.

**Symptom.** A copy of node 0 at another address took the original's links several times a second, and `status` suggested a restore.
Beside node 2, across a partition from nodes 0 and 1, an empty or copied node 0 served other outcomes for 18 to 41 of 50 frames. They stayed, and `status` said "No problems".

**Cause.** A new connection always replaced the previous one, and one peer could confirm a new or copied disk. {0, 1} and {0′, 2} were then two quorums without a common disk.

**Fix.** Every other member must confirm such a disk, and a peer admits one process of a node at a time and names the second. [duplicate-nodes.md](duplicate-nodes.md) has the design, its cost, and the case that can only be reported.

**Tests.** `tests/replication/test_duplicate_nodes.py` and `tests/server/test_duplicate_processes.py`.
`outside/cloned-node` holds, with none of 380 frames late.

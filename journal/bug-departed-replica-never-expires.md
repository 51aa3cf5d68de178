# L21: the results of a departed replica never expired

**Found by** a reviewer model, who read the manual's advice to delete such directories by hand.

**Cause.** Only a running replica deleted segments.

**Fix.** While a node has the directory of a sector that it no longer serves, it asks a present member for its
status every 10 s, and deletes the segments that have expired there. After the last, it deletes the directory.
Only files whose headers name that history are deleted. The node's own clock plays no part.

We rejected deleting the directory when the replica retires. A node that is down at that moment would keep
it, and a replica that returns would have to copy all history again.

**Cost.** Nodes may read each other's `/v1/status`. A directory left under 0.1.0 has no header that proves its
owner, and stays. So does a departed replica's directory in a backup.

**Test.** `tests/server/test_departed_replicas.py`.

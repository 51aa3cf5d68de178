# Commands trust the old names of a zone that is cut off

**Found by** a tester model, on real processes.

**Symptom.** After two names were swapped, `polefuse get NAME` printed the other intersection's result if the first two nodes were in a cut-off zone, or if `--url` named only a cut-off node.

**Cause.** The client took its second node only from the given URLs, whatever its zone. For a limited token, a tie went to the first refusal.

**Fix.** The client asks nodes of the first answer's topology until two zones have answered. If no other zone answers, it asks any other node.
The refusal of a limited token has `site_revision`, and the highest is used. While a node of an earlier version omits it, the most frequent names are used.

**Cost.** A third request if the given URL is an alias. A client with one URL waits for a timeout of 3 s if all other nodes are silent, and for two if its node shares a zone.

**Limited tokens.** One whose given URLs were all cut off still got the old names, because a refusal lists no nodes. The client now requests the route of one of the
token's intersections, and also asks its replicas. That costs one more round of requests, or two if the route has new URLs.

**Tests.** `tests/client/test_stale_topology.py`.

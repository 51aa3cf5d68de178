# Commands trust the old topology of a node that is cut off

**Found by** a tester model, on real processes.

**Symptom.** After two names were swapped, `polefuse get NAME` printed the other intersection's result. A subscription to a removed intersection retried for ever.

**Cause.** The client took the first answer, and a node without peers still answers.

**Fix.** The topology is the newer answer of two nodes. The refusal of a limited token has no revision, so the client takes the names that most addresses list.
A subscription asks the replica that reported a removal for the route.

**Cost.** A second request for each topology, and its timeout if all other nodes are silent.

**Limit.** A subscriber that reaches only the cut-off node still gets its names.

**Tests.** `tests/client/test_stale_topology.py`.

# A confirmed revocation is not enforced if its only holder fails before announcing it

**Found by** a tester model, on real processes.

**Symptom.** The last requests of `revoke-token` to two nodes were reset, and the third node was killed within 0.35 s of saving the change. The command exited 0, and both other nodes kept serving the token.

**Cause.** A command succeeded once one node had saved its change. The votes on the others do not tell them that the change was decided. `site pull` finished an interrupted change even if no node took it.

**Fix.** Both wait until a quorum of the voters uses the change, and send it again meanwhile. A node that got it from a peer counts. After 10 s they exit 1 and name the nodes that may lack it.
An earlier announcement would only have shortened the window. Nor can the nodes learn the decision from their votes, since the failed node may be one of only two that accepted it.

**Cost.** None if the first requests reach a quorum; otherwise at least 0.5 s.

**Test.** `test_revocation_that_only_one_node_knows_of_is_not_confirmed`.

# A node with an old access list answers 401 to a valid token

**Found by** a tester model, on real processes.

**Symptom.** After an unmount, or on a node that had missed `keys add-token`, the new token got 401, which ends a subscription for good.

**Cause.** Only the tokens of the old list reached the check whether that list is current.

**Fix.** An unknown token waits for an announced list, and then gets 401 only if a quorum serves no later revision, as an unknown ID gets 404. Otherwise it gets 503.
Three cases get 401 at once: a token that this process has seen revoked, one without the prefix of issued tokens, and a caller with the root key.

**Cost.** Without a quorum, a mistyped token gets 503, as does one that was revoked before the node started. Such requests share one check per worker and 0.5 s.

**Test.** `test_node_that_may_have_missed_a_new_token_answers_503`.

# The studies page outlived a revocation

A tester model found two ways. One cut-off node made the page accept a token that the others refused (`guards/studies-accepts-revoked-token`), and a download continued after its token's revocation (`guards/studies-download-outlives-revocation`).

**Causes.** The page used a hedged read, in which any success wins. And it checked a token only at the start of a request.

**Fix.** It asks all nodes at once. One 401 is final, since a node that may have missed a token's addition answers 503. It accepts once a majority has, or 2 s after the first acceptance, so the page works beside a lone node.
Every response rechecks its token each second, against the same cache of 10 s, and is aborted on a refusal.

**Cost.** One request to each node per token and 10 s, instead of one in all.

**Test.** `tests/dashboard/test_study_tokens.py`.

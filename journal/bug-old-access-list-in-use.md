# A node that missed a revocation serves the token

**Found by** a tester model, on real processes.

**Symptom.** The node served the token for 3 s after it had reached a peer that had the revocation only in its cache directory.

**Cause.** That peer announced the revision only once it had recovered it. Announcements waited for a timer of 1 s, also on a new link. And a node that knew of a newer list kept admitting requests for up to 2 s.

**Fix.** A voter announces the access revision of its cache copy too, and announces with the first check after a link comes up. While a peer has a newer list, a new request waits for it and is checked again.
The window is now two checks of 250 ms after the link comes up. Open streams still last until the list arrives, or for 2 s.

The first version deadlocked, as an existing test showed: the peer recovered its copy only while this node served tokens. A separate header now says that a node awaits no restore.

**Cost.** That header, and one more field in an announcement. On a node that a command did not reach, new requests wait for about 0.5 s.

**A node that started beside that peer** still served the token until the first announcement, as a tester model noticed. The peer's answer to the poll before the start now has the cached revision too.
A restore may give that revision up, so the node asks such a peer again every 250 ms (`test_node_that_starts_beside_a_recovering_peer_never_serves_the_token`).

**Open while the node reaches no peer that knows** (`isolated_node` in `tests/known_issues/`). No general fix exists. On a site of five voters, cut off two that share a sector: that is a single fault
for the sector, so they must deliver its results, while the other three may decide a revocation. The two receive the same messages whether or not that happens.
A lease would help only a node that is alone, and would end all reads from a last surviving node. That was not built.
It could not pass the test either, which asks the lone node to serve one token and to refuse another. That node has the same disk and the same messages whichever of the two was revoked.

**Test.** `test_peer_of_a_node_with_a_lost_revocation_does_not_serve_the_token`.

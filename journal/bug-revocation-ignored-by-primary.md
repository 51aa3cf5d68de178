# A primary that cannot poll ignores revocations

**Found by** a tester model, on real processes.

**Symptom.** With only a primary's API port blocked, `revoke-pole` and `revoke-token` exited 0, but that node kept fusing the pole and serving the token for as long as the fault lasted.

**Cause.** A node learned its peers' access revision, and fetched their configuration, only over HTTP. The peer links, which kept it primary, carried neither.

**Fix.** Each worker announces its revisions over its peer links every second, and a node that is behind fetches the configuration over them. If it cannot adopt a newer access list within 2 s, it answers tokens with 503, drops its pole keys and yields its sectors.

**Cost.** Three new messages in peer protocol 3, and one small message per link and second. A node that takes over 2 s longer than a peer to adopt an access list now always notices, and closes its streams. Bundles still travel only over HTTP.

**Test.** `test_node_that_cannot_poll_enforces_revocations_and_catches_up`.

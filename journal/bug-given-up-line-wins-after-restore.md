# Changes that a restore gave up take effect again when stopped nodes return

**Found by** a tester model, on real processes.

**Symptom.** Nodes were off during a restore from old backups and an old site directory, and then returned with their disks.

- After a given-up move to those nodes, the restored nodes stopped their replicas. 20 of 20 sampled results that they had delivered reread as `outage`.
- Two spare nodes with a given-up access list made all voters answer 503 and refuse all poles. The spares accepted a token that was revoked after the restore.
- With one spare, every command took the given-up list for the current one. A given-up removal of an intersection applied again.

**Cause.** A restore left no record in the configuration. Nodes, commands, `status`, clients and epochs all prefer the higher revision, which was the given-up one.

**Fix.** Before it sends any permit, a restore decides a successor of both documents in an ordinary round. It has the same content, and revision
1,000,000 plus the site's age in frames. One lineage entry stands for the skipped numbers, and a document with it replaces every lower one, of any line.
The clock orders two restores from the same backups, of which neither has a record of the other.

Each node also adds the revocations that it sees decided to its merged set, which is independent of lines and is copied to its cache directory.
That includes the [keys that `keys add-pole` has ended](bug-replaced-pole-key-valid-after-restore.md).

That was not enough if the returning members started before the restored nodes. They decided the same frames again, and a later move to them
brought those outcomes into the restored history. A node therefore renames the directories of the replicas that it had only on a given-up line.

Rejected:

- A restore counter beside the revision. Every comparison, also in released clients and in stored epochs, would need both numbers.
- Skipping revisions only while a node is unreachable. An unmounted volume or a node that the old site file lacks is not noticed.

**Cost.** Every restore is a site change with a new epoch, and rewrites the site directory. Revisions have seven or more digits afterwards.
Each revocation stays in the nodes' files. A second restore no longer takes over a given-up `site.toml`; its changes must be repeated.

**Limits.** If the administrator's clock is earlier at a second restore than at a first of which nothing restored has a record, the first has the higher revision.

**Still open: `given_up_members`.** A sector's quorum returns with its old site files and reaches no restored node. It answers `outage` for the restored frames until it reaches one.

No rule in those nodes can fix that. A model ran two histories on real processes. Both move the sector from n0-n2 to n3-n5, stop those three, and later start only them.

| Between the stop and the start | Files of n3-n5, with caches and change times | Nodes that answer them | Right answer for a frame in between | Answer |
|---|---|---|---|---|
| Nothing | Unchanged | None | `outage` | `outage` |
| n0-n2 are restored, serve, and stop | Unchanged | None | What n0-n2 delivered | `outage` |

The inputs are equal, so the answers are. No running node holds the delivered bytes either. Rules that would at least withhold `outage` fail too:

- Wait for a quorum of the configuration's voters. Those are the nodes with replicas: n3-n5 on the given-up line and n0-n2 on the restored one. The quorums are disjoint.
- Wait for every listed node. One spare that is down would then block every sector's restart, and a given-up `remove-node` of n0-n2 defeats the rule.
- Make the restore wait for all nodes. Its site file need not list the later members, and a restore must work after they are destroyed.

The restored `site.toml` carries the missing fact, so the operator's guide says to install it before such a node starts.

**Tests.** `tests/server/test_given_up_lines.py`. `tests/known_issues/test_given_up_members.py` is expected to fail.

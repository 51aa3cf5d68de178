# A restore starts a new generation

**Problem.** In 0.3.0 a restore kept the site's identity, and then tried to merge whatever came back from the abandoned past: returning volumes, nodes that
had been off, copies of the configuration in cache directories, and later `access.json` files. Seven known issues came from that, and two of them were regressions of
earlier fixes of the same kind. The worst gave one intersection the results of another with HTTP 200, because a forgotten ID had been assigned again.
Retired pole keys, root keys and authorities became valid again without a word. A reviewer model traced all seven to this one design.

**Decision.** A restore starts a generation with a random ID, and nothing of an earlier one returns by itself.

| Part | Choice | Rejected |
|---|---|---|
| Where the ID is | A key of `site.toml`, a file in each replica's directory, the peer greeting and an HTTP header | The headers of the storage files. A restore would have to rewrite every history file, and old backups would need a migration. `configuration.json` alone: a sector directory can be moved without it. |
| Order of generations | The revision jump of 0.3.0, which grows with the clock | A counter. Two restores from the same backups would get the same number. |
| An old node that hears of a newer generation | It adopts the configuration, keeps it in its host directory only, runs no replica, and leaves its data directory as it is | Exiting. `status` could then not say what to do, and a second restore from older backups could not reach it. |
| Deciding the restore | No Paxos round. Each node refuses it if its volume is no longer of the generation that the command saw. | The round of 0.3.0. It needed three extra rules for voters that had lost revisions, and a record of which keys and bundles a lost change needs. |
| Changing the generation | The supervisor kills its workers, marks the directories, and forks new workers | Switching running workers. A replica with an empty directory can have learned an old history in memory. The cost is an interruption when a serving site is restored. |
| Offline restore, as in etcd | Not taken | It needs a command on every server and one more afterwards, and cannot choose the newest of the servers' configurations. |
| Late volumes | `import-volume` on a stopped node, whose peers then copy the frames by an existing path | Merging at start, which is what gave wrong answers |

**The host's copy now simply wins.** 0.3.0 kept a second copy of the configuration in the cache directory, but could not adopt it at a start, because a restore might abandon it.
That needed a waiting state, two headers, a discard file, a record of forks, and the replacement of revoked admin tokens. A node now starts from the newest
copy, and a restore starts from the newest that any machine knows. Fewer changes are abandoned, and a revocation survives the rollback of all data volumes.
The price: an old site directory whose admin token the hosts know to be revoked cannot restore, until the operator deletes those copies. The manual says how.
A sector that was added after the backups needs `--without-data`, also with an old site directory.

That state has left the cache directory, which operators may delete. `$CACHE_DIRECTORY` remains the second choice, since the released unit file makes nothing else writable.
The new unit file asserts that the data has a volume of its own, without which both directories roll back together.

**Credentials.** The command prints the newest access list with the time of its last change, and needs `--keep-credentials` or `--new-credentials`.
New credentials go only to the nodes that take part. The first draft issued them to every listed node, as a rotation does. But a server that was stolen and removed after the backups is listed again,
and could have fetched the new root key. The new tokens and the authority are saved in `admin/restore.json` before the first node gets them, so an interrupted command can be repeated.

Revocations without a round stay, because they are the only way to revoke while one node is down and another has lost its host directory. They now end with their generation.
Changes on nodes that await a restore also add to that set, since the original volumes may return instead.

**The import** compares each intersection's ID and centre, because results are relative to the centre. By default it stops at an unknown intersection. An earlier draft dropped such rows silently,
but a frame that has been imported is no longer lost, so the operator could not have added the intersection and tried again.
Its first version accepted any recorded centre of an ID. A tester model moved a centre by 22 m after the backups, and the import served about 60 frames
that were relative to the forgotten centre. It now compares the centres of each frame's own epoch.

**Slow disks.** With 3 s per fsync, a node answered 503 for seconds after any change of tokens, because the decided access list queued behind two votes at its supervisor.
The recorded idea was to skip the acceptance of a voter whose promise is outstanding. That cannot suffice: the promise alone takes several fsyncs, and the workers wait only 2 s.
The supervisor now applies each request in memory, tells its workers at once, and saves in a thread. Only the reply waits. It forks no worker while that thread runs.

**What no node can distinguish.**

| Case | The two runs | Answer |
|---|---|---|
| All machines return to snapshots, with their host directories | A token was revoked after the snapshots; or the power failed at that time. Every byte on every machine is equal. | Serve. `status` reports it from the site directory, and `site pull` repairs it. |
| A node that missed a revocation reaches no peer | The peers revoked the token; or they are down. | Serve, as a lone survivor must. An expiry bounds it. |
| Old members that reach no restored node | A restore abandoned them; or the other nodes are down. | They serve the old credentials, and read the frames that they did not decide as lost. |
| `chown -R` on several nodes | [The same files as after copying older directories back](bug-indistinguishable-disk-states.md) | Wait for a restore, which loses no result. |
| The host directory is deleted | [The same files as a volume snapshot on a new machine](bug-deleted-cache-blocks-revocation.md) | Its vote counts once its peers have answered. |

That a stolen server can derive every pole key is not of this kind. It needs keys per sector or asymmetric keys, and stays open.
Neither are copies of a pole's hello from many addresses, as we first argued: a tester model pointed out that a reply to each address, no larger than the hello, would serve both runs. That stays open too.

The same tester found that a volume which a restore by 0.3.0 had abandoned was still merged, since both sides were of the initial generation. Within that generation, the lineage now decides,
and the peer greeting carries the revision of the last restore.

After `--new-credentials`, an old node cannot verify its restored peers' certificates, so it does not learn of the restore from them, and serves its old results to old tokens
until it gets the new site files. Signing the new authority with the old one would fix that, but the released authorities allow no intermediate certificate. The manual says to keep such nodes stopped.

**Size.** We expected the source to shrink, and it grew by about 900 lines. About 700 lines of reconciliation went. The import, the credentials of a restore, token expiry, `--without`,
the saving thread and the backup metric are new, and each module of the split has its own imports.

**Checks on real processes.** The 27 earlier reproductions of backups, site changes and a late mount hold, with one change: `site restore --yes` got `--keep-credentials`.
Nine random cycles of faults, interrupted backups and restores, five of them with a restore that a kill interrupted, changed no result.
A restore with new credentials over TLS, with and without a member, and an import from a read-only volume returned a lost result byte for byte. No unit file was run under systemd.

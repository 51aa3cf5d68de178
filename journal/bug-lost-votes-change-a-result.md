# K3, K7, K9, operator-original-disk-after-restore

**Found by** earlier schedules and the model `register/bit_rot_and_loss`, and listed again by a reviewer model. A tester
model found the last on real nodes.

| Symptom | Cause | Fix |
|---|---|---|
| K7: with a corrupt record and a lost disk, a frame reread as the proposal that had lost. | The corrupt record did not count as a lost vote, so the round adopted the only vote left. | Votes and heartbeats report damaged frames as lost, so the frame is uncertain and reads 503. |
| K3: after unmarked snapshots, a frame reread as the proposal that had lost. | A round adopted a value that one of three members held. | Such a value needs the witness that an outage needs, or the frame is lost. It is still adopted at once if a disk is known to be lost. |
| K3: a delivered frame reread as `outage`, although a member remembered it as served. | Only the poles' reports were checked. | Such a frame is lost. A gap that is still undecided is no longer merged into the served frames. |
| K3: all machines were back within 0.2 s, and proposed a live frame again. | Nothing but a node's start-up time prevented it. | A new proposal needs two processes that have run since before the frame. |
| K9: `site bootstrap` from an old `admin/` started a second history on unmounted nodes. | Only a file in `admin/` said that the sector was new. | A replica ignores that permit if its host record shows a history. On new machines, earlier frames still read 404. |
| After a restore, a returning original answered 200 and its peers 410. | Each read its own disk. | A frame that any member remembers as served is lost only if no reachable replica has it. |

The permit of `site restore` now ends 30 s after the command. It had lasted as long as the process, and would have
given up any old frame that later became unreadable on all three disks for a moment.

An earlier entry kept the lone vote because a lying pole could otherwise delete a result. A pole can now do so only
for a result whose second disk was rolled back unnoticed, during a restart of another node.

**What stays.** Of 200 traceless compound schedules, 7 gave a frame another outcome before the second and third K3 fixes, and 2 after
them (seeds 71000007 and 71000565). In both, machines are back within 0.3 s, and the poles' last grants match a true outage. Those two pass since later changes, but 84000171, 84000297 and 84002067 show the same. A tighter
rule would turn true outages into lost frames whenever a pole misses a grant.

K1 and K2 end as lost frames, not as other outcomes: no remaining disk or record differs from one after a power failure in which the poles
rebooted too. In K8, one copy's vote is also what a proposal that lost leaves, so adopting it would be K3 again.

A returning original's results are [copied to its peers](bug-returned-results-have-one-copy.md). We first
answered 503 while it was down instead. A tester model showed that this stopped every export across such lost frames while any node was down
(lost-frames-503-with-one-node-down).

**Cost.** A frame of K7 needs `site restore` even if the remaining vote was right. After a power failure, an undelivered proposal
waits 2 s for the poles. The two planted faults that these rules turn into lost frames now run without witnesses; without the
fault, those runs find nothing.

**Test.** `tests/replication/test_lost_votes.py`, and `test_second_bootstrap_from_a_stale_site_directory_rewrites_no_result`.

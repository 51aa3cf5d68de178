# An independent check of generations and gaps

A model that wrote none of the code tested [generations](generations.md), [lost gaps](never-guess-a-gap.md) and the
[fault model](fault-model.md), and read the changes to their tests. No person has reviewed this.

## Promises and method

The manual promises that no frame has two outcomes, and that a single fault loses no delivered result. A restart of two members loses only its gap, or also the last result if a disk is lost.
A restore loses only what follows the backups, an import adds only lost frames of known intersections, and an older generation is refused.
No revocation that a host or the site directory knows is undone, and `--new-credentials` ends every credential. Each stop has a remedy, and data of earlier releases opens whole.

Each run had three real nodes, or five, with their own data, host and site directories, and two intersections of simulated poles. A recorder kept every outcome that any node streamed.
After each step the frames of one or both intersections were reread from the nodes, and compared byte for byte. Some rereads of one node ended at a limit of 12 s.
Commands followed the manual, except that a script stood in for systemd. Snapshots were frozen ext4 images. Power failures were SIGKILL, so the page cache survived them.

The runs recorded about 38,000 outcomes. No two streamed copies differed, and no reread of an intersection differed from what it had delivered.

| Commit | Tried | Result |
|---|---|---|
| 330fca74 | Restore without a choice, and with `--keep-credentials`; again from the same backups; from one backup made after an import | As promised. The revoked token got 503, then 401. |
| 330fca74 | Import: repeated, of a backup, of another site, of a reused ID, with `--omit-unknown`, on a running node, and killed four times | As promised, but for findings 2 and 3. The kills probably came before its first write. |
| 330fca74 | Snapshots of the data of two and three nodes, and of two and three whole machines | Later results read 410 unless another member had them. Whole machines served a revoked token until they met a newer peer or a restore ran, as documented. |
| 330fca74 | 12 single faults: kills, pauses, empty and stale disks, with and without the host directory | All 1,884 frames of both intersections reread identically on all nodes. |
| 330fca74 | 5 power failures of two or three nodes, one with an empty disk | No delivered result was lost. The gaps read 410. |
| 330fca74 | A token that expires | Its stream ended on time. One node still accepted it at that moment, and none at the next check. |
| 330fca74 | Upgrade from 8723e83 with compiled kernels, a continued backup, and a restore from the old release's backups | Results stopped for 7.5 s beside three other sites on four cores, and for 4.5 s in a later run with finding 4's fix. All earlier frames reread identically. |
| a9862e25 | Over TLS: `--without` and `--new-credentials`, killed at five points and repeated; the absent node's return; import of a read-only volume | Old tokens, pole keys and the old authority were refused. The absent node served old clients until it was emptied. |
| a9862e25 | `--without` after a blackout; the remedy for a lost admin token; five nodes with a move after the backups; a rolling upgrade | Every remedy worked as written, and the imports on five nodes recovered all 321 lost results. |
| a9862e25 | 775 register schedules from seed 63000000, listing every delivered result that read as lost | 16 lost one result each. All had several faults, and had lost the disk of the proposer's voter. |
| 5e4f545b | `chown -R` after a stop and after a kill; `cp -a` of old files over the same inodes | The first resumed. The second waited for a restore. |
| f758ed1f | Import of the archived volumes of the three releases | Those of 0.2.0 and 0.3.0 reread identically. See finding 5. |

## Findings

| | Finding | State |
|---|---|---|
| 1 | `site restore --without` failed after 30 s, and left its frames at 503. | Fixed in 766e2ec4, which had been written meanwhile. Retested. |
| 2 | An import never recovered the last result before a kill. | Fixed in 766e2ec4. With all three volumes, 3 of 3 retests lost nothing. |
| 3 | An import accepted results that were relative to a centre which the restore had forgotten. | Fixed in 8c842368. Retested. |
| 4 | On a site that 0.3.0 had restored, an abandoned volume is of the initial generation too. Mounted after the upgrade, it made all nodes serve 48 results of a forgotten intersection under its reused ID. | Fixed in 773eafe8. Retested: that node is refused, and the others answer 410. |
| 5 | An import refused a volume of 0.1.0, and its message told the operator to move a vote file out of the live directory. | 773eafe8 imports it: 358 frames per sector in a retest. A reread of the whole history then did not finish, probably because that release's last frames are only votes, which stay lost. |
| 6 | `check_lost_frames` accepted a forged 410 for an old result after two single faults 20 s apart. | Fixed in 567753b7. Both forged reads are now reported. |
| 7 | The manual omitted the backup timer of a replacement server, what an absent node serves after `--new-credentials`, and that 0.3.0 allows no rolling upgrade. | Corrected. |

## Rows that move to the fault model

The question was whether any node could distinguish the run from one that requires the same behaviour.

| Row | Verdict |
|---|---|
| `unmarked_snapshots`, credentials | Agreed for whole machines. Every byte equals that after a power failure. |
| `isolated_node` | Agreed. The node must serve when both peers have failed. |
| A lost host directory | Agreed. The files equal those of a snapshot on a new machine. |
| `clocks_ahead` | Agreed. Every clock reading is equal. |
| `forgotten_epoch` | Agreed, given that a change must proceed while one member is down. |
| `restore_beside` | Agreed, given one write per delivery. It now also covers a restart of two members that costs a disk, whose last result 0.3.0 kept. |
| `power_failure`, the gap | Agreed where the poles restart too. Elsewhere 410 is the new contract, and no necessity. |
| `power_failure`, the last result | Agreed if a voter is absent. Rejected if both voters run: the result is on two disks, and still read 503 in 3 of 3 runs. That part stays a known issue, in `tests/known_issues/test_power_failure.py`. |
| `chown` | Rejected, since the host record tells it from a copy. It has since been fixed. |
| `many_addresses` | Rejected. The datagrams are equal, but one behaviour suits both runs: a reply to each address that is no larger than its datagram. The row stays. |

## Changed tests

| Change | Verdict |
|---|---|
| Snapshots, gaps, epochs and the frozen host volume | As strict or stricter. The gap tests also reread the earlier results, and traceless accidents face every checker. |
| Retention | As strict as "at least" allows. Both bounds of the expiry are checked. |
| `check_lost_frames` | Too loose at first (finding 6). Its exception for two proposers' own votes was added after a failing seed; the argument for it holds. |
| `check_agreement`, `check_plans`, `check_losses` | Accepted. Outcomes are compared as before, and `check_revisions` covers the revisions. |
| Six planted faults without the witness rule | Accepted. Each still has to be found. |
| `check_rereads` | Slightly looser than the manual: it excuses up to three frames, whichever disk was lost, where the manual allows the last one. It never excuses a differing result. |
| Withdrawn tests of merged branches and revocations | Accepted. They tested a deleted contract, and the new ones assert refusal, unchanged volumes and identical bytes. None covered a branch that 0.3.0 had abandoned (finding 4). |
| `test_two_nodes_reread_every_result_after_a_power_failure` | Withdrawn too widely; see `power_failure` above. |
| `test_peer_that_has_met_a_node_with_an_empty_disk_never_serves_the_token` | Looser than its authors listed. It checks the peer only after that has the new list, where the old tests checked it from the first announcement. |
| `test_revocations_pass_a_conflict_and_outlive_either_directory` | Changed although listed as unchanged: pole 2 is no longer revoked after the data directory is lost. Accepted, since the host now keeps the list that ended its old key. |
| `test_restore_recalls_no_node_with_another_history`, and the new seed of `test_replica_that_learns_of_its_replacement_is_not_ready` | Accepted. Both still assert the state that they name. |

## Not tried

systemd, the timer and its alert, and any user but root. Real power loss, clock faults, partitions and expiry on real processes. Large histories, a full disk, and an import that is killed while it writes.
Deadlines were not judged, because the cores were shared. The Spin models were not read.

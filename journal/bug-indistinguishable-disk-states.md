# K1, K2, K3, K5, K6, K8, K11, K16, K42: states that no node can tell apart

**Found by** earlier schedules and reviews, and listed again by a reviewer model. All remain open, with tests in `tests/known_issues/`.

**What we fixed.** A replica noted which of its votes were decided only about twice a second. After a power failure, two nodes could
not read the results since that note (K11), and a restore beside a destroyed node lost them (K8). Each vote now carries the note, which
costs one more small record and no fsync. In twelve power failures, only the last result was unreadable
(`test_two_nodes_reread_all_but_the_last_result_after_a_power_failure`).

**What we gave up.** Each row has two runs that leave the same state on every machine that can be asked. A rule answers both alike.

| Bug | The run that suffers | The identical run | Our answer |
|---|---|---|---|
| K8, K11 | The absent node delivered the last result, with the one vote that remains. | That proposal lost to the absent node and a disk that has since been rolled back. | 503, or 410 in a restore. Only a second fsync on both nodes before every delivery would separate them. |
| K1, K2 | Replacement disks served, and they and all host records are gone. | Everything lost power, the poles too. | 410 without a witness |
| K3 | Machines return to unmarked snapshots, and no later grant reached a pole. | They lost power at the time of the snapshots. | `outage`, or the one remaining vote. Answering 410 would do so after every restart of two nodes, and would drop delivered results after one stale disk. |
| K6 | A token was revoked after the snapshots or copies. | It was never revoked. | Unmarked snapshots serve, as after a power failure. A known copy obeys only an administrator with the root key; a revoked one who kept that key is no different. |
| K5 | All nodes start with clocks a day ahead. | They were down for a day. | They serve. Subscribers then hold those frames, and the day before them is decided, so serving it again would give frames two outcomes. |
| K42 | All nodes were down for a month. | They start with clocks a month ahead. | Nothing expires, because deletion is final. |
| K16 | `chown -R` | `cp -a` has put older data and cache directories back in place, which keeps inodes and modification times too. | Wait for `site restore`, which loses no result. |

K42 could be narrowed, since a process that ran through an outage knows its length. [The attempt](bug-outage-delays-expiry.md) was undone.

A second model checked these pairs. For K16, a change time could reveal a copied cache directory, but not one whose volume returns to a snapshot, or a run with another
cache directory in between. For K8, all 16 failures in 400 schedules had a single vote, and were delivered at most 0.2 s before the copies.

**What failed.** For K3 we withheld a lone vote whenever a later frame was remembered as served and had no vote. That changed none of five
failing schedules. In three, the poles' reports match a true outage. In the other two, machines are back within 0.13 s: one accepts a proposal that
was sent before its rollback, and two set their fences from each other's old disks.

**Checkers (T1).** No result is exempt any more. `check_erased_results` runs every checker on the whole trace, and `check_newest_losses` has no
margin. They have their own names so that K3 and K8 hide no other violation.

Of 10,000 accident schedules from seed 84000000, none failed. Of 10,000 compound ones, 53 showed K8, and 17 showed K3. One of those
(84004605) had [another cause](bug-proposal-bypasses-witness.md), which is fixed.
After that fix, the first 3,000 of them showed K8 13 times and K3 three times. In those three, the votes and the poles' last grants match a power failure with one stale disk or none.

**A third review.** A model classified the failures of 4,200 compound schedules from seed 0, by what differs in their traces.

| Count | Cause |
|---|---|
| 29 | K8: at most two results, delivered in the 0.2 s before the first copy |
| 5 | [New bugs](bug-witnesses-ignore-evident-rollback.md). Four pass now. Seed 579 still fails, by a read in the 1.5 s before a new confirmation. |
| 4 | K3, with all machines back within 0.6 s. In seeds 591 and 2145, the old state is that of original disks on machines without host records. |
| 1 | Replicas differ in the plan and the revision of a frame, but not in its outcome. |

Of 3,000 register schedules, 11 fail by such a plan or revision. In seed 1056, the only founded disk is corrupted before the first result,
and the sector waits for a restore, as it must if three volumes are unmounted. None changes an outcome.

The pairs above prove less than "impossible":

- **K8** is unavoidable only with one fsync per frame. A second one fixes it, but [breaks commoner cases](bug-restore-loses-newest-results.md).
- **K5:** the nodes must serve, but need not decide the day before. They could serve that day after the correction, and skip the saved frames. Fences, live streams and
  grant ledgers all assume that frames only increase, so that is a redesign. It would also be wrong without a witness of the time: nodes that were down for a day,
  served, and then restart with clocks a day behind have the same state, and would publish present traffic as that of the day before.
- **K16** holds. The wait is already the safe answer, and resuming would widen K3 and K6.

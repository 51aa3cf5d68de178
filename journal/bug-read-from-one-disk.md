# A read returned a result that one disk held

**Found by** a reviewer model, and shown on real processes by a tester model: `core/read-from-one-disk`. Two frames read 200 from a lone node, and 410 after that node lost its disk.

**Cause.** A read took any proven vote. The proposer's vote can be in memory only, so a proof does not imply a second disk. A returning volume's proof replaced a loss in the same way.

**Fix.** [`ProofExchange`](two-proofs.md) first saves the proof on a second member.

**Tests.** `test_result_on_one_disk_is_unavailable_until_a_second_member_has_saved_it` and `test_proof_on_a_returning_volume_replaces_a_loss_only_from_two_disks`.

**Cost.** A lone node answers 503 for the last frame or two that it had not learned. With a second node, they are readable after about a heartbeat.

# A range of `outage` abstains was lost with one disk

**Found by** a tester model: `core/outage-abstains-lost`. Twenty frames read 200, and 410 after a restart with one empty disk.

**Cause.** Only single frames counted as deliverable, so the proposer's vote on a range was no proof. The checkers ignored reads and abstains.

**Fix.** [The rule of two proofs](two-proofs.md) covers every outcome. It adds no message or write to a witness's round.

**Test.** `test_outage_that_was_just_read_survives_on_either_voter`.

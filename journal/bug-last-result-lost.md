# The last streamed result was lost with one disk

**Found by** a tester model: `core/last-result-lost-distant`. The manual listed it as a limit. At 30 ms of round trip, the last frame read 410 after a restart with one empty disk.

**Cause.** A distant or busy proposer, or one beside a destroyed node, wrote its vote first, so only its peer had a proof.

**Fix.** [Two proofs before any replica learns a value](two-proofs.md), which also has the cost: half a round trip, and earlier closes.

**Test.** `test_last_result_survives_on_the_owner_and_on_its_only_peer`, for near, distant and busy members.

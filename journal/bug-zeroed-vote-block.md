# A zeroed block ends the vote log unnoticed

**Found by** a model that read the code.

**Symptom.** With 4 KiB of zeros inside a vote file, a start dropped all later votes and counted no damage. Unless its host record showed
the rollback, the replica did not report the lost votes to its peers either. That also held for other damage.

**Cause.** Zeros are the log's end marker, and nothing read past the first bad batch.

**Fix.** A start checks the later block boundaries. An intact batch of the loaded generation or a newer one proves that votes were lost, so the directory
counts as damaged and needs a confirmation, like a copy. A zeroed last batch is identical to a write that never happened; the fence and the host record cover it.

**Cost.** If all three vote logs are damaged in this way, the sector waits for `site restore`.

**Test.** `test_votes_behind_a_damaged_block_reveal_the_loss`.

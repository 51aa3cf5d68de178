# A cached loss hid a result in the history files

**Found by** accident seed 7800604, in a model's sweep. All three nodes returned to file copies, and a delivered frame read 410 although node 0's history file held it.

**Cause.** That copy was taken between the history write and its manifest, so the restore decided the frame as lost. The files prefer the result, but reads took the loss from the cache until it was evicted.

**Fix.** A loss that is stored is read from the files. With [every peer being asked](two-proofs.md) before a 410, any node then serves the result. For the second or so until the loss is stored, it can still read 410.

**Test.** `test_cached_loss_does_not_hide_a_result_that_no_manifest_has_listed`. The seed no longer plays the case since the rule of two proofs changed its timing.

**Cost.** One disk read for a frame that was lost in the last few seconds.

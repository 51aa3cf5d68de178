# After three lost disks, one frame read as lost although a new member had voted for it

**Found by** the compound schedules, in the last check of 0.4.1: seeds 914001685 and 914001889, of 6,000 new ones. 619cc8bc passes all 6,000.

**How it showed.** Two members run on unmounted volumes, the third is destroyed, and a fourth node joins. A frame is decided in a takeover and served. The first two then restart, and no longer have its proofs. The frame reads 410, while the new member still has its vote. No frame had two outcomes.

**Cause, from the traces.** The new member reports every frame before its own confirmation as possibly lost, and its vote is no proof. So all three promises admit a loss, and the round decides that the frame is lost.
P3 covers one lost disk, so this is beyond the promise, but the checker demands that any surviving vote of a non-proposer is used.

**Which change.** Both seeds pass before e17d92e5, which lets a third member take over sooner. Any change redraws a schedule's delays, so we cannot tell whether it made the case likelier. The rule for lost frames did not change.
We kept that commit, since it fixes late frames under a single fault.

**Open.** No fix was tried: it would change the rule that keeps a frame from having two outcomes, with no time left to model it. The test is `test_result_with_only_a_new_members_vote_is_not_lost`.

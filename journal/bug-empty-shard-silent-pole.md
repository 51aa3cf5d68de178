# A shard without intersections reported a silent pole for ever

**Found by** a tester model, also in 0.3.0.

**Symptom.** After `site remove-intersections` of a shard's last intersection, `status` exited 1 and the metric of faulty poles stayed at 1.

**Cause.** An empty shard keeps running with a placeholder pole, which the owner listed as silent and unverified.

**Fix.** The status of an empty shard lists no pole.

**Test.** `test_sector_without_intersections_lists_no_pole`.

# An intersection that was added during an archiver's refresh had no description

**Found by** a tester model, as a lead from reading. We reproduced it in a test, and not on real processes.

**Cause.** The archiver took a shard's intersections before two requests, and the site's revision after them. If the site changed in between, it could write the old list under the new revision's name.
That file is never replaced, so the added intersection had no name or position in the archive until the shard's next change.

**Fix.** Both are read in the same step. The test is `test_intersection_that_is_added_during_a_refresh_is_described`.

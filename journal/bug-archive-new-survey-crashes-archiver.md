# A centre that moves by 1 m ends the archiver

**Found by** a tester model, with `archive/new-survey-crashes-archiver`. The move gave two unnamed crosswalks the same default name. The archiver of all sectors exited at each of 11 starts.

**Cause.** The map was built without catching its error, and any unexpected error of one shard cancelled all.

**Fix.** An invalid map affects only its intersection, which is counted as one without a map, keeps its ignored areas, and raises ArchiveMapUnusable. Dropping only the offending feature was rejected, since its crosswalk would read as zero.

**Test.** `test_invalid_map_stops_nothing_and_is_reported` in `tests/archive/test_follower.py`.

**Cost.** Until the map is saved again, that intersection's legs have default names.

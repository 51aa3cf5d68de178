# 36e8ef54 cannot read the archives of 01a55688

**Found by** a tester model, and by reading. Both say format 1, but the older has `sector=` in its paths, and neither episodes nor headings. Queries found no intersection.

**Cause.** The paths and tables changed without a new version or a migration.

**Fix.** New archives have format 2, and format 1 stays readable. The store recognises the older kind by its names, and keeps writing `sector=`, because DuckDB needs equal partition keys. A unit without episodes takes its conflicts as certain episodes, which gives the old ranking. Renaming was rejected: a copy that is read-only, or whose site is gone, could not be queried.

**Test.** `tests/archive/test_sector_paths.py`, on an archive that 01a55688 wrote.

**Cost.** Such an archive takes up to three look-ups more per file. Where 36e8ef54 has already written periods a second time, the commands prefer the older files, but a glob still matches both.

## Can an older release damage a continued archive?

A tester model noticed that `archive.json` keeps its old version, so nothing stops an older archiver after a rollback. We let 01a55688 and 3e5e9179 each take turns with the present archiver on real nodes, so that the old one merged the new one's minutes into a quarter hour and a day.
The present `counts` and `conflicts` gave the same output as on an archive that only the present archiver wrote, and the old commands gave the same figures. The later formats only add tables and columns, which a query derives where they are missing.
So the version stays: raising it would lock out every older `counts` and `studies`, and protect nothing but their own known bugs.

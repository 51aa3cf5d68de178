# 36e8ef54 cannot read the archives of 01a55688

**Found by** a model. Both say format 1, but the older has `sector=` in its paths, and neither episodes nor headings. Queries found no intersection.

**Cause.** The paths and tables changed without a new version or a migration.

**Fix.** The store recognises such an archive by its names, and keeps writing `sector=`, because DuckDB needs equal partition keys. A unit without episodes takes its conflicts as certain episodes, which gives the old ranking. Renaming was rejected: a copy that is read-only, or whose site is gone, could not be queried.

**Test.** `tests/archive/test_sector_paths.py`, on an archive that 01a55688 wrote.

**Cost.** Such an archive takes up to three look-ups more per file. Opening any archive takes four more listings.

# An import left results behind, and exited 0

**Found by** a tester, a model, on real processes (`restore/import-skips-forgotten-sector`).

**Symptom.** A forgotten sector was not mentioned. After it was added again, none of its 50 results was imported.

**Cause.** The import visited only the node's sectors, and dropped the frames before a sector's start.

**Fix.** It visits the volumes' sectors, and exits 1 with a line for each thing that it leaves: an unknown sector, another node's sector, damaged votes or records, and frames that the node lacks, that precede its start, or that a lower retention period has expired. A sector that is added again [starts with lost frames](restore-from-data.md#ids-that-nothing-remembers). A copy of the script gives the old ID in the new column, and demands all 50 results.

**Cost.** On a site with more than three nodes, an import exits 1 whenever the volumes have sectors of other nodes.

**Test.** `test_forgotten_sector_is_reported_and_imported_once_it_is_added_again` and `test_import_reports_damaged_records_unless_another_volume_has_them`.

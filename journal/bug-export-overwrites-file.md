# export-overwrites-file

**Found by** a tester model: two exports to one name both exited 0, and the later replaced the earlier.
A reviewer model noted that exports and fitted bundles were not flushed.

**Cause.** `export` tested for the file at its start, and renamed at its end.

**Fix.** `publish_file` flushes the file and links it to its name, which fails if that exists. Without hard
links it creates the name exclusively and then renames. Bundles are written with `replace_file`, which flushes.

**Cost.** Two flushes per file.

**Test.** `test_export_keeps_a_file_that_appears_while_it_runs`. No test cuts the power after an export.

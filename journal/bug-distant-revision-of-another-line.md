# A revision of another line of changes is accepted if it is 16 or more ahead

**Found by** a model that read the code, and confirmed by the test below.

**Symptom.** A document that a restore had given up replaced the one in use, with its revocations, if its revision was at least 16 higher.

**Cause.** A lineage held only the last 16 checksums, and anything beyond it counted as an ancestor, so that a node could catch up after a long absence.

**Fix.** A lineage keeps every checksum.

**Cost.** About 16 bytes per revision in `site.toml` and in each transfer of the configuration, and 20 in `access.json`.

**Test.** `test_distant_revision_is_accepted_only_from_the_same_line_of_changes`.

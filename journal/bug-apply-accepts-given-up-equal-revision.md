# `site apply` sends a given-up file once the site reaches its revision number

**Found by** a tester model, on real processes.

**Symptom.** A restore gave up one directory's revision 2, and another directory decided a new revision 2. The first was told to run `site apply`, which undid the new one and exited 0.

**Cause.** The lineage was compared only if the file's revision was higher.

**Fix.** A file with the running revision number and another lineage needs `--force`, as an older file does. Other commands advise `site pull`.

**Cost.** A file whose `revision` was set to the running one by hand needs `--force` too, unless it stems from revision 1.

**Test.** `test_given_up_site_file_with_the_running_revision_needs_force`.

# pull-erases-newer-site

**Found by** a tester model, on real processes.

**Symptom.** On nodes that had returned to copies, a command called the newer `site.toml` edited and advised `site pull`, which replaced it with the nodes' older
revision. After the restore, a removed pole was back with its key.

**Cause.** Commands adopted a later decided `access.json`, but only `site restore` did so for `site.toml`.

**Fix.** Every command first sends the nodes a later decided site file, with its bundles. `site pull` refuses to overwrite a file that stems from a
later revision which it cannot send, because the file was edited, belongs to another line of changes, or was written by 0.1.0. It says how to go on.
`site restore` now also waits until the sectors that are not moving use that revision.

**Cost.** A restore from copies that predate a change takes about 2 s longer.

**Test.** `test_pull_keeps_the_revisions_that_only_the_site_file_has`.

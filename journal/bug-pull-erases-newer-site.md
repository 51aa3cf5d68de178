# pull-erases-newer-site

**Found by** a tester model, on real processes.

**Symptom.** On nodes that had returned to copies, a command called the newer `site.toml` edited and advised `site pull`, which replaced it with the nodes' older
revision. After the restore, a removed pole was back with its key.

**Cause.** Commands adopted a later decided `access.json`, but only `site restore` did so for `site.toml`.

**Fix.** `site pull` and the site commands refuse a file that stems from a later revision than the nodes have, and say how to go on. Only `site restore` sends it.

**pull-stops-restored-site, keys-list-deletes-results.** The first fix let every command send that file. The next tester model ran `site pull` and `keys list` from a directory
whose revisions a restore had given up. The serving site lost its quorum, or applied a shorter retention period and deleted results. That push is removed again.

**pulled-directory-cannot-restore.** The same tester restored from a pulled directory, which named a bundle that neither it nor the backups had. `site pull` now copies the bundles.

**Cost.** A directory whose revisions were given up needs one edit before `site pull`.

**Tests.** `test_pull_keeps_the_revisions_that_only_the_site_file_has`, `test_no_command_sends_the_revisions_that_a_restore_gave_up` and `test_pulled_directory_restores_a_later_bundle`.

# A directory that a site command brought up to date cannot restore the site

**Found by** a tester model, on real processes.

**Symptom.** One directory ran `set-bundle` after the backups, and another `set-budget`. A restore from the second timed out, and nothing was served.

**Cause.** Every site command saves the newest site file, but only `site pull` copied its bundles.

**Fix.** One function saves both, for all commands.

**Cost.** One download per missing bundle.

**Test.** `test_pulled_directory_restores_a_later_bundle[set-budget]`.

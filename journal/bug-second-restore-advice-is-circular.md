# The errors of a second restore give circular advice

**Found by** a tester model, on real processes. A regression of [this fix](bug-given-up-line-wins-after-restore.md).

**Symptom.** A site directory had a given-up site change and a given-up rotation. `site restore` said to set the revision and to pull,
`site pull` said to restore, and `site restore` then refused the edited file. All poles stayed refused.

**Cause.** Only `site pull` took the edited revision as consent to discard the site file, and only `site restore` adopts given-up keys.

**Fix.** A restore also discards an edited site file of another line that has the running revision.

**Cost.** None. The given-up site changes must still be repeated.

**Test.** `test_second_restore_adopts_the_keys_beside_a_given_up_site_file` in `tests/server/test_restored_keys.py`.

# Pole keys that 0.2.0 ended are valid again after an upgrade and a restore

**Found by** a tester model, on real processes.

**Symptom.** Under 0.2.0, `keys add-pole 1` and `keys revoke-pole 2` ran after the backups. The site was upgraded, and later restored with the old site directory and
intact cache directories. Both ended keys were fused again. With any change of the access list after the upgrade, the revoked one stays refused.

**Promise.** backups.md said that the cache directories pass on the keys that `keys add-pole` ended.

**Cause.** `extract_decided_revocations` runs only when the access list changes, and returns nothing for equal lists. An upgraded node never records its stored list.

**Open.** It is a remaining case of [the fix for replaced keys](bug-replaced-pole-key-valid-after-restore.md), and no regression. No fix was attempted.
`keys add-pole` of 0.2.0 added 1 to the generation, like a rotation, whose keys [must not be remembered](bug-rotation-cannot-be-repeated-after-restore.md).

**Test.** `test_key_ended_before_an_upgrade_stays_invalid_after_a_restore` in `tests/known_issues/test_upgraded_revocations.py`, an expected failure.

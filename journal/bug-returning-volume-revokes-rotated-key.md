# A key that was rotated after a restore is refused once an original volume returns

**Found by** a tester model, on real processes.

**Symptom.** `keys add-pole 1` ran after the backups. The site was restored without cache directories from an old site directory, and all keys were rotated and retired.
When one node returned with its original volume, pole 1 was no longer fused with its newest key.

**Promise.** A key that nobody ended stays valid. No ID is reused, so the known limit for stopped nodes does not cover it.

**Cause.** `keys add-pole` draws a generation from the clock, which the nodes now remember as the oldest valid one. `rotate_pole_keys` only adds 1, so the later key
has the lower generation. Drawing it from the clock too would conflict with [repeating a rotation](bug-rotation-cannot-be-repeated-after-restore.md).

This was a regression of [the fix for replaced keys](bug-replaced-pole-key-valid-after-restore.md).

**Fix.** The nodes remember the generation after the one that `keys add-pole` ended, instead of the one that it issued.

**Open.** After two given-up `keys add-pole` for one pole, the second has ended a generation from the clock, which is above the rotated one.
`keys add-pole` readmits the pole. The alternative, forgetting that generation, would make an ended key valid.

**Tests.** `test_key_rotated_after_a_restore_survives_a_returning_volume` in `tests/server/test_restored_credentials.py`.
`test_rotated_key_survives_a_volume_with_two_reissued_keys` in `tests/known_issues/test_locked_out_credentials.py` is an expected failure.

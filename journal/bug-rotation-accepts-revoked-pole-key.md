# A key rotation accepts a pole key that was revoked while the volumes were unmounted

**Found by** a tester model, on real processes.

**Symptom.** `keys revoke-pole` runs from an old site directory while the nodes run on a copy. After the volumes return, the key is refused.
`keys rotate-poles` from the current directory then makes it valid again: 10 of 10 results fuse its tokens, against 0 before.
If the returning list is in a rotation already, a key that `keys add-pole` ended works at once.

**Cause.** `AccessFork.apply_revocations` (6aaa45d) takes a higher generation for the end of the old key, and ignores `previous_key_generations` of the list in use.

**Fix.** Each pole has one oldest valid generation, which applies to its previous key too. The cost is a pass over the poles of a rotation.

**Test.** `test_rotation_after_a_mount_accepts_no_revoked_key` in `tests/server/test_forked_pole_keys.py`.

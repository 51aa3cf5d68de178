# A second restore revokes the token of an initial intersection that has received a pole

**Found by** a tester model, on real processes.

**Symptom.** `site update-poles` added a pole to intersection 0 of `init`, before the backups. A second restore took over the later `access.json`, and revoked that
intersection's limited token for good (HTTP 401), because its ID "may have been assigned again". The token of intersection 1 was kept.

**Promise.** backups.md said that it revokes only "those that name an intersection added since `init`".

**Cause.** `_revoke_ambiguous_tokens` takes an intersection for initial if no pole has a `key_salt`.

**Open.** It is a regression of [the fix for reused intersection IDs](bug-limited-token-reads-reused-intersection-id.md), which stays because that leak was worse:
here the command names the token, and a new one works. Accepting one pole without a `key_salt` was tried and rejected. `site move-pole --intersection`
takes such a pole into an added intersection, which a forgotten intersection's token would then read.

**Test.** `test_second_restore_keeps_the_token_of_an_initial_intersection_with_an_added_pole` in `tests/known_issues/test_locked_out_credentials.py`, an expected failure.

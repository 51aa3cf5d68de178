# `restore --without` hung on backups from before a `replace-node`

**Found by** a tester, a model, on real processes (`restore/without-after-replacement-fails`).

**Symptom.** It started the generation, and then failed on every attempt. The manual had no remedy.

**Cause.** It counted absent nodes against the present members. The copies' epoch had lost two: the replaced one and the absent one.

**Fix.** It counts against the stored epoch, refuses before it changes anything, and names two remedies: the node with an empty directory, or `add-node` and `replace-node --destroyed`. Serving from the two remaining nodes would need a change of members with one old voter and without one new member, which the seals forbid. That was read, not tried.

**Cost.** This case needs a third server before the site serves.

**Test.** `test_copies_from_before_a_replacement_are_restored_after_a_second_one` follows the second remedy.

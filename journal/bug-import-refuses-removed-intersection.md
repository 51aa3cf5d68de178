# `import-volume` refused the frames from before a forgotten removal

**Found by** a tester model, on real processes: a backup, `remove-intersections`, two more changes of that sector, and a restore from the older site directory. The import then called the removed intersection unknown, although the restored site had it. No remedy worked, and 161 frames of the whole sector stayed lost.

**Cause.** Only the last three epochs record their centres. For an older one, the import trusted the volume's IDs only if the site descended from the volume's last revision.

**Fix.** It trusts them up to the newest revision that both lineages share.

**What remains.** Frames between a forgotten change and a forgotten removal are still refused, if three epochs from the removal on have displaced their centres. That first change may have moved the centre, and nothing records whether it did.

**Test.** `test_import_has_an_intersection_whose_removal_the_restore_has_forgotten`.

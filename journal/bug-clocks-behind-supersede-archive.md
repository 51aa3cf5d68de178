# A site with clocks behind took counts out of the archive

**Found by** a model that reviewed the fix for clocks that ran ahead.

**Cause.** The archiver moved every unit after the site's time to `superseded/`. From the site alone, "was ahead, and is right now" and "was right, and is behind now" look the same.

**Fix.** The archiver's own clock is the second witness. Units move only if the newest is in the future by both clocks. Otherwise they stay, it logs `site_behind_archive`, and the lag raises its alert.

Moving the files back once the site has passed them was rejected, because after clocks that were ahead it would revive misdated results in every later outage.

**Limit.** If the archiver's host is as far behind as the site, no clock contradicts them, and the files still move. They are not deleted.

**Test.** `test_site_with_clocks_behind_takes_no_counts_out_of_the_archive`. The test of clocks that were ahead now sets the archiver's clock to the scene's year; its assertions are unchanged.

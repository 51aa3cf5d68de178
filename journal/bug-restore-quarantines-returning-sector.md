# Original volumes that return after a restore lose a later sector's history

**Found by** a tester model, on real processes. A regression of [this fix](bug-given-up-line-wins-after-restore.md).

**Symptom.** A site was restored from copies that predated a sector. Then all original volumes returned.
The nodes renamed that sector's directories before any command, and its delivered results read as HTTP 404.

**Cause.** One confirmed replica makes a node adopt its cached configuration, here the restore. Nothing had superseded the later sector's replicas,
so they were confirmed although the other sector awaited a restore.

**Fix.** A node does not adopt a cached site that gives up the site in use. It waits for a peer or for `site restore` to choose the line.

**Cost.** Until then, it serves no token and no pole.

**Limits.** A peer or a site directory with the restored line still gives up that sector, and the nodes rename its directories.

**Test.** `test_cache_directory_alone_gives_up_no_sector_of_an_original_volume` in `tests/server/test_given_up_lines.py`.

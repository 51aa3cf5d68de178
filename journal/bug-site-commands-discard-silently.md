# `site apply --force` reverted the map, and `site pull` dropped edits, without a word

**Found by** a tester, a model, on real processes (row M3).

**Symptom.** Both exited 0.

**Cause.** Neither compared the file with the running site. By reading, every other command also overwrote the edits of a file that was older than the site, as it is after any save in the editor.

**Fix.** `apply` lists the lines that it discards, and asks before it replaces a map. The others name the edits, and keep the file as `site-edited-HASH.toml`.

**Cost.** Scripts that revert a map need `--yes`.

**Test.** `test_site_commands_name_the_map_and_the_edits_that_they_discard`.

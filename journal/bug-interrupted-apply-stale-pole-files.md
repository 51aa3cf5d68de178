# `site pull` did not finish an interrupted command

This covers `interrupted-apply-stale-pole-files`, `interrupted-sector-cannot-bootstrap` and the unflushed pole files of K20. A tester model
found the first two with Ctrl-C on real processes.

Pole files were rewritten where the running site differed from `site.toml`, which after an edit already has the new values. They are now compared
with their own names and addresses, and a missing or unreadable one is written. Keys are still compared through `access.json`, which is written
last, so a directory without the root key keeps working. Each file is flushed, by 32 threads.

A new sector's marker was written after its revision was decided. It is now written before the proposal, with that revision's checksum, and counts only
once the revision is decided. `site pull` starts such a sector. There was a second window, between the marker's deletion and the last permit. A file
now records when the permits were sent, and a repetition may send them again if the sector's nodes have all run since then and still have no history.
After a restart they might have an unmounted volume, so that case still needs `site restore --without-data`.

`server/test_interrupted_commands.py` interrupts 26 commands at four steps, with and without zones. `server/test_directory_updates.py` covers the files.

Cost, for 10,000 poles on a loaded machine: 0.8 s per command to read their files, and 3 s to write a whole site directory. A hand edit of a name or an address in `poles/` is overwritten.

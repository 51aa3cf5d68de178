# `map set` still discarded two kinds of saves

A tester model found both in the first fix of [map saves](map-saves.md). Each left a waiting car without a call.

| Trigger | Cause | Fix |
|---|---|---|
| The editor takes back what the file had added, and the file is set again. | A map that equalled the file's base counted as unchanged, although the file had since saved another. | Only the last saved tag counts. |
| The intersection had no features at `map get`, and both the editor and the file add some. | It has no feature to carry a tag, and no tag meant no check. | If the files have any tag of the site, an intersection without one has the empty map as its base. |

**Cost.** A new export to the same path after such a reversal is refused until `--force`. A file without any tag is still checked only for removals.

**Test.** `test_exported_file_replaces_no_save_that_its_tags_do_not_show`.

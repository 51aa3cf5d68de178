# `map set` erased a later save

**Found by** a tester, a model, on real processes (`signals/map-set-erases-later-save`).

**Symptom.** A zone that the editor had saved after `map get` was gone, and the command exited 0.

**Cause.** The file did not say which map it was made from.

**Fix.** [Each exported feature names its base](map-saves.md#a-file-that-is-older-than-the-map).

**Cost.** One more property in exported files. Returning to an old export needs `--force`.

**Test.** `test_exported_file_replaces_no_later_save`.

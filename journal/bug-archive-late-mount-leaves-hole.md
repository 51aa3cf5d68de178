# A volume that is mounted late, or `import-volume`, leaves a hole (K6)

**Found by** a tester model, with `archive/late-mount-leaves-hole`. 600 of 1,200 results that the nodes still had were missing for good. Frames that `import-volume` had recovered stayed `lost`.

**Cause.** The archiver only continued after its last unit, and never changed a file.

**Fix.** See archive-holes.md.

**Test.** `test_volume_that_is_mounted_late_gets_the_minutes_in_between`, `test_lost_frames_are_filled_once_the_nodes_have_them_again` and `test_filling_keeps_the_frames_that_the_nodes_have_lost_since` in `tests/archive/test_follower.py`.

**Cost.** A file now changes when a gap in it is filled.

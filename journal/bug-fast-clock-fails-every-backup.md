# Every backup failed on a server with a fast clock

**Found by** a tester, a model, on real processes.

**Symptom.** With the clock 60 s ahead, `backup` of a healthy node waited 30 s and exited 1.

**Cause.** The command waited for the node to save the frame of its start by the wall clock.

**Fix.** A run record that is written after the start bounds that frame by the group clock. An older record does not count, since the node may be paused.

**Cost.** None. A node that can write no record is still judged by the wall clock.

**Test.** `test_fast_clock_is_bounded_by_a_new_run_record` in `tests/server/test_backup.py`.

# A missing `intersections` file hides a removed intersection

**Found by** a tester model, with `archive/missing-intersections-file-hides-intersection`. `counts` exited with 0, and listed 1 of 2 intersections.

**Cause.** Queries knew only the described intersections, and a restart described only the current ones.

**Fix.** A query fails if it reads coverage or conflicts of an undescribed intersection. A restarted archiver describes those by their IDs, 32 days of the archive per minute.

**Test.** `test_intersection_without_its_file_fails_queries_until_a_restart` in `tests/archive/test_follower.py`.

**Cost.** A restart reads each day's coverage once.

# A node fails as a restore resumes, and the sector abstains while it is down (open)

**Found by** a tester, a model, on real processes.

**Symptom.** A pole was added and a node replaced after the copies. The new node was killed at the restore's first outcome.
For the 20 s observed, every intersection abstained with `outage`, also one that had not changed.

**Cause.** A regression of 34a4058. `FrameProposer._find_restore_abstain` abstains for the whole sector until an epoch with the site file's layout starts.
That epoch also moves a replica, so it needs every member.

**Fix.** None was attempted. Only the intersections whose results the old layout makes wrong need to abstain.
A revert would bring back [wrong positions](bug-restore-serves-replaced-survey.md), which are worse.

**Test.** `test_node_failure_during_a_restore_stops_no_unchanged_intersection` in `tests/known_issues/test_surveys.py` is expected to fail.

# `site restore` fails while it copies a former member's history

**Found by** a tester model, on real processes with a limited bandwidth.

**Symptom.** The lag fell steadily, but the command exited 1 after 30 s. It advised declaring the running node with the only copy destroyed.

**Cause.** The wait for a complete replica had a fixed deadline, and its message named every retiring node.

**Fix.** The 30 s start again whenever a sector's lowest lag falls. The advice names only nodes that no replica reaches.

**Cost.** Such a restore runs for as long as the copy takes. Live service resumes before that.

**Tests.** `tests/server/test_restore_progress.py`.

# A third bundle is accepted while a pole with a new key still has the first

**Found by** a tester model, on real processes.

**Symptom.** Between `keys add-pole` and the installation of its file, `site set-bundle` exited 0 without `--force`, and locked that pole out.

**Cause.** The primary drops a pole's session and bundle with its key. The command took an unheard pole of a long-running primary for one that was never installed.

**Fix.** An unheard pole whose key was replaced counts as lagging.

**Cost.** A pole that was rotated but never installed needs `--force`.

**Test.** `tests/server/test_rekeyed_poles.py`.

# After a restore lowered the revision, poles ignored all announcements

**Found by** a tester, a model, on real processes.

**Symptom.** After such a restore, poles learned of a new replica only from their next hello: within 6.6 s instead of 2.3 s.

**Cause.** A regression of 34a4058. A pole rejects announcements that departed before the revision fell, but every announcement had `departure_ns=0`.

**Fix.** Announcements state their time on the group clock. A pole still sets its clock only from replies to its hellos.

**Cost.** 8 bytes per announcement.

**Test.** `test_poles_accept_announcements_after_a_restore_has_lowered_the_revision` in `tests/sector/test_restored_sites.py`.

# A primary with a full disk stayed the owner

**Found by** a tester, a model, on real processes.

**Symptom.** `status` showed no primary and no pole faults, and `keys retire-pole-keys` was refused.

**Cause.** Commands ask the owner if it is ready. A replica that cannot write is not ready, but the choice of the owner ignored its disk.

**Fix.** A replica whose writes fail or stall owns frames only if no other can. `Learner.write_error` decides both that and the status.

**Cost.** A handover when the disk fails, and one when it recovers.

**Test.** `test_owner_that_cannot_write_yields_until_it_can` in `tests/replication/test_recovery.py`.

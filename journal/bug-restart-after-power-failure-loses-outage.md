# One restart after a power failure turns the outage into lost frames

**Found by** a tester model, on real processes. It is a regression of [an earlier fix](bug-witnesses-ignore-evident-rollback.md).

**Symptom.** Two nodes resume after a power failure, one of them restarts, and then the third returns. The outage read 410, although all poles had kept running.

**Cause.** After the restart, the gap preceded the majority's processes, so it needed a report from 8 frames after its end. Working poles have grants again by then.

**Fix.** While two members that started before the resumption both know of it, each extends its reports to that frame, if they would confirm the outage now.
A report on a brief interruption still confirms no gap that only rolled-back disks show, since no peer from before that gap's end reports it.
This changes only which witness counts, so the Spin models stay as they are.

**Still open.** Reports are in memory. If both members restart before the third returns, only kernels can confirm the outage, as if all poles had rebooted.

**Tests.** `test_restart_before_the_third_member_returns_keeps_the_reports`; `test_power_failure_and_two_later_restarts_are_saved_as_an_outage` is expected to fail.

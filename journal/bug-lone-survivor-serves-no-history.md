# The only intact replica serves no history after a blackout

**Found by** a tester model, on real processes. It is a regression of [the fix for slow clocks](bug-slow-clock-serves-expired-frame.md).

**Symptom.** All nodes stop and the poles restart. One node returns with a correct clock, and answers 503 for a result that is a minute old. The message named no cause.

**Cause.** Only a peer or the poles could limit the time that the node had been down, and so what the others might have expired.

**Fix.** The kernel can limit it too, in two ways. The manifest saves the boot ID with the confirmed group clock's offset from the monotonic clock, which holds until a reboot.
And `adjtimex` returns the time and its maximum error while an NTP daemon keeps it synchronized. That is read for each such request, so repairing NTP needs no restart.
The replica takes the latest of these times and its wall clock. A time before the saved frames is no evidence. Only reads use the result: it expires nothing, and sets no group clock.

**Still open** (`lone_reboot`). After a reboot without NTP, peers or poles, a node that was down for a minute has the same disk, clocks and messages as one that was down for a year and
booted with the time of its shutdown. One must serve a frame and the other must not, so no rule is right for both. The 503 names the cause and two remedies.
The schedule simulator reboots a machine without NTP at each start, so the original test case is this one: `test_lone_reboot_without_ntp_serves_the_retained_frames`.

**Limits.** A wrong NTP server is believed. So is NTP for a group that ran ahead of it by less than the downtime.
As with the poles' clock, a replica without peers judges by the last retention period that it knows. It can thus serve a frame that a shorter period has expired meanwhile.

**Cost.** About 50 bytes in each manifest. With NTP, frames within 1 s plus its error of their expiry read 503.

**Tests.** `test_lone_survivor_serves_its_history_or_names_the_remedy` and the two `test_lone_replica_*` in `tests/replication/test_retention.py`. No test has run beside a real NTP daemon.

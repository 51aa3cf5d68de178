# A node that restarts near the end of a radio outage can own a sector without its pole corrections

- **Found by** a tester model, by reading. A second model confirmed it in virtual time; it was not run on real processes.
- **How it shows.** A pole's survey is wrong by 90 degrees, and calibration has corrected it. All uploads are lost, the primary restarts, and
  uploads resume within 0.6 s. The primary then fuses without the correction until it has estimated it again: 1.4 s in dense traffic.
  Sparse traffic was not measured. If the outage continued, the standbys kept the correction in all of 70 cases.
- **Cause.** Owners that receive no upload pass the sector on, so the restarted node owns it after 5 frames instead of after its back-off.
  Snapshots are sent every 3 s, so it usually has none by then. Its own snapshots then replace those of the standbys.
- **Fix.** None. A snapshot at each change of owner would not suffice: a replica accepts one only from the
  owner that the newest decision names, and without that check the restarted node would replace the standbys' corrections sooner.
- **Attempts,** all in virtual time. Each replica kept the newest snapshot, and forwarded it when a decision first named an incarnation as
  the owner. A replica accepted one from a node other than the owner only while it had none.
  1. That passed this bug's test. With other timings, the node still fused one frame without the correction, because it prepares its
     first frame before the snapshot arrives.
  2. Restoring the snapshot on receipt kept the correction in all of 20 timings. But the message is also sent in an ordinary failover, where it
     made a result late: 255 ms in `test_survivor_that_loses_a_third_of_its_cpu_time_makes_nothing_late`, which passes without the change.
  3. Forwarding only to a node that was named before with another incarnation passed that test and five restart cases. It was not kept:
     it still adds a message to a takeover that names a restarted node, and misses a restarted standby that was never the owner.
     No time remained to run the other sector and fault tests on it and have it reviewed.
- **Test.** `tests/known_issues/test_restart_during_radio_outage.py` is expected to fail.

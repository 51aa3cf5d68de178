# A node that restarts near the end of a radio outage can own a sector without its pole corrections

- **Found by** a tester model, by reading. A second model confirmed it in virtual time; it was not run on real processes.
- **How it shows.** A pole's survey is wrong by 90 degrees, and calibration has corrected it. All uploads are lost, the primary restarts, and
  uploads resume within 0.6 s. The primary then fuses without the correction until it has estimated it again: 1.4 s in dense traffic.
  Sparse traffic was not measured. If the outage continued, the standbys kept the correction in all of 70 cases.
- **Cause.** Owners that receive no upload pass the sector on, so the restarted node owns it after 5 frames instead of after its back-off.
  Snapshots are sent every 3 s, so it usually has none by then. Its own snapshots then replace those of the standbys.
- **Fix.** None, and none was attempted. A snapshot at each change of owner would not suffice: a replica accepts one only from the
  owner that the newest decision names, and without that check the restarted node would replace the standbys' corrections sooner.
  The owner could send one as soon as a peer has a new incarnation.
- **Test.** `tests/known_issues/test_restart_during_radio_outage.py` is expected to fail.

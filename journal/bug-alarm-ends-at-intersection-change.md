# Adding or removing an intersection ends the alarms of the sector's other intersections

- **Found by** a tester model, by reading. A second model confirmed it in virtual time; it was not run on real processes.
- **How it shows.** A car approaches a standing one, and has an alarm. The alarm ends in the frame in which another intersection is removed,
  about 0.5 s before the collision, and does not start again. Without the site change it continues.
- **Cause.** `extract_hazards` returned nothing unless the previous result had exactly the new intersections. An alarm needs a higher score to start than to continue.
- **Fix.** It selects the hazards by intersection ID, as for the objects. This has no cost in other frames.
- **Test.** `tests/sector/test_alarm_continuity.py`.

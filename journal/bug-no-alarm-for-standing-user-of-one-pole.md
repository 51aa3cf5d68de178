# A car drove into a standing road user without an alarm

**Found by** a tester model, on real processes. If one pole reported the road user with a score of 0.6 to 0.85, 15 of 25 collision courses had no alarm.

**Cause.** The slot network takes such an object for clutter. The votes bounded its published score, but left the existence that hazards use near 0.75.

**Fix.** In a hazard, a slow slot that detections keep confirming has an existence of at least 0.98, unless it may be a duplicate.
Alarms rose from 10 to 20 in 20 collision courses, and stayed at 0 in 10 close passes.

**Cost.** A false standing object that a detector keeps reporting with 0.5 or more raises alarms too.

**Test.** `test_standing_road_user_of_one_pole_gets_an_alarm`.

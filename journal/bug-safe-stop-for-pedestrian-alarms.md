# A car that stopped safely for a pedestrian raised an alarm (partly open)

**Found by** a tester model, on real processes. A car braked at 2 m/s² and stopped 3.2 m from a standing pedestrian, with a time to collision of at least 1.79 s. 10 of 12 such stops had an alarm.

**Cause.** The pair network raised the geometric probability. [The limit for trucks and buses](bug-safe-stop-behind-truck-causes-alarm.md) excepted pedestrians and cyclists.

**Fix.** The exception is gone: with detections, the network cannot raise the score if the other member has no measured heading. Four stops have 2 frames with an alarm instead of 49.

**Cost.** In 40 scripted collisions with a standing or walking pedestrian, all keep their alarm, and it lasts 1.34 s before the contact instead of 1.37 s. Bundles of features are unchanged.

**Still open** (`close_stop`). Those 2 frames remain, and a pedestrian with a measured heading gets no limit.

**Tests.** `test_safe_stops_for_a_pedestrian_rarely_have_an_alarm`, and the expected failure `test_close_stop_for_a_pedestrian_has_no_alarm`.

Another tester model compared 2,936 collisions with pedestrians and cyclists in virtual time, before and after this fix and the limit of 0.8. None lost its alarm, and 64 gained one.
Three got it 0.4 to 0.5 s later, at least 1 s before the contact. Near misses with an alarm rose from 35 to 44.

# Open errors of calibration and accuracy

A reviewer model listed these from the journal. Their tests are in `tests/known_issues/test_fusion.py`.

**No fix is possible:**

- K45, all poles shifted alike. Tokens are relative to their pole. Shifting the poles and the traffic together changes none, and the service has no map.
- L16, two of four poles shifted alike. Shifting the world by the opposite offset gives the same tokens, with the other two poles wrong. Correcting neither pair would publish each object twice.
- K46, a constant latency of all poles. It equals traffic that happens later.
- K37, T9 and X7. An intersection without poles has no measurements, so a quarter of them costs a quarter of the accuracy. P6 is therefore about the site, with random poles or one per intersection, and with overlapping views.
  The 7.6 points of one sector were all in the hazard AP of 13 events ([audit](audit.md)), where one event is worth 2.3 points. A tester model saw over 5 points with directional cameras, which was not reproduced.
- K50, the dense crowd. Hidden people have no token, and the result is marked incomplete.

**Failed attempt:** a latency that starts on all poles at once (K46). A prototype looked for a jump in time in each pole's own view: two fast vehicles that fall back by one lag, at two poles within 0.8 s.
In four runs of 25 intersections with 8 s of latency, it found 15 to 18 onsets. It missed the end of 6 to 10 of those, and reported up to 2 onsets at other times. A constant latency cannot be observed,
so each such error would mark punctual poles as late for good. A latency that grows or ends gradually has no jump.

**Not attempted:** K48 and K49, which were not measured again; K43, a detector's error rate;
the bus of K52 and T5; and the loosened tests T6, T20 and T21.

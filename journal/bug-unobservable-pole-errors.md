# Open errors of calibration and accuracy

A reviewer model listed these from the journal. Their tests are in `tests/known_issues/test_fusion.py`.

**No fix is possible:**

- K45, all poles shifted alike. Tokens are relative to their pole. Shifting the poles and the traffic together changes none, and the service has no map.
- L16, two of four poles shifted alike. Shifting the world by the opposite offset gives the same tokens, with the other two poles wrong. Correcting neither pair would publish each object twice.
- K46, a constant latency of all poles. It equals traffic that happens later.
- K37, T9 and X7. An intersection without poles has no measurements, so a quarter of them costs a quarter of the accuracy. P6 is therefore about the site, with random poles or one per intersection, and with overlapping views.
  The 7.6 points of one sector were all in the hazard AP of 13 events ([audit](audit.md)), where one event is worth 2.3 points. A tester model saw over 5 points with directional cameras, which was not reproduced.
- K50, the dense crowd. Hidden people have no token, and the result is marked incomplete.
- `behind_a_camera`. A bearing in which no object has appeared gives the same tokens whether a camera faces it or not, so its visibility stays at 0.5, which means unknown.
  Such a bearing contradicts no object.

**Failed attempt:** a latency that starts on all poles at once (K46). A prototype looked for a jump in time in each pole's own view: two fast vehicles that fall back by one lag, at two poles within 0.8 s.
In four runs of 25 intersections with 8 s of latency, it found 15 to 18 onsets. It missed the end of 6 to 10 of those, and reported up to 2 onsets at other times. A constant latency cannot be observed,
so each such error would mark punctual poles as late for good. A latency that grows or ends gradually has no jump.

**Other failed attempts,** by a developer model:

| Known issue | Attempt | Result |
|---|---|---|
| `three_intersections` | `label_votes` 1.5 instead of 4; `evidence_correlation_s` 0.2 and 3 | The bus's AP stays 41. It waits in one pose, in which its tokens fit a truck as well: with all tokens, the summed evidence is 30.3 for a truck and 28.7 for a bus after 4.5 s. Trucks are commoner, and get about 0.65. |
| `surface_bias` | A prior deviation of the common surface share of 0.25 instead of 0.06 | The worst error stays −0.14, and the test allows 0.1. Without a bias, the worst grows from −0.05 to −0.07. |
| `decoded_variances` | Calibrating each rate again, on seeds 7 to 9 | At 2 bytes, a heading's squared error is 0.34 of its variance in the standard world and 0.97 in the field world. The factor that passes the test would make the field world's 1.5. The speed of `dense` at 64 bytes is 1.2 in both; a refit could correct that, but changes a released bundle's hash, and was not made. |

K43, the recall of conflicts, has its attempts in [alarms](alarms.md).

**Not attempted:** K48 and K49, which were not measured again, and the loosened test T6.

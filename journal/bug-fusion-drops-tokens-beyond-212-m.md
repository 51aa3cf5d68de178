# Fusion dropped tokens beyond 212 m on a pole's diagonals

**Found by** a developer model, while it extended the range of poles.

**Cause.** The check for corrupt tokens limited |x| + |y| to 300 m. **Fix.** The limit is 360 m, which admits 250 m in every direction.

The planner kept the old limit for a time, and flagged every result whose poles all stood beyond 172 m. It is removed: a pole is at most 200 m
from its centre, and sends detections up to 250 m.

**Test.** `tests/pole/test_distant_poles.py`, with a pole at 200 m, and `test_road_users_far_from_the_only_pole_are_published_or_flagged`.

# Fusion dropped tokens beyond 212 m on a pole's diagonals

**Found by** a developer model, while it extended the range of poles.

**Cause.** The check for corrupt tokens limited |x| + |y| to 300 m. **Fix.** The limit is 360 m, which admits 250 m in every direction.

**Test.** `tests/pole/test_distant_poles.py`, with a pole at 200 m.

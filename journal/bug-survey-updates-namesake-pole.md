# `update-poles` overwrote the pose of another pole with the same name

**Found by** a tester model, in plain use.

**How it showed.** Poles were named by corner. `move-pole --intersection` moved one "NE" to an intersection that had
its own. A survey that repeated the unchanged row of the latter exited 0, and left the moved pole 25 m and 45° wrong.

**Cause.** `apply_survey` mapped names to IDs, so the last pole of a name won. Only the CSV reader required unique names.

**Fix.** A row whose name matches several poles is refused, and the error lists their IDs. A cell `id:N` selects a pole,
which keeps its name, or an intersection. In the name column it used to add a pole called "id:N". Two rows for one
pole are refused even if they spell the pole or its intersection differently; the last one used to win.

Requiring unique names in `validate_site` was rejected: stored site files with duplicates would no longer load, and a
move between two intersections with corner names would be refused.

**Cost.** A survey of poles that share a name needs their IDs.

**Test.** `tests/config/test_ambiguous_names.py`, the tests with `survey`.

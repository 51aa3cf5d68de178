# The files of a minute come from different attempts (A4)

**Found by** a model that reviewed the code. A minute that was killed while its frames were lost, and repeated once they were served, had `result` beside zero counts.

**Cause.** Existing files were kept, whatever frames they had been computed from.

**Fix.** A write replaces the rows of the frames that it has, and keeps the others: see archive-holes.md.

**Test.** `test_minute_that_is_written_both_lost_and_served_has_the_served_rows` and `test_fill_that_is_overtaken_by_a_larger_one_at_any_step_loses_no_row` in `tests/archive/test_writer.py`.

**Cost.** None.

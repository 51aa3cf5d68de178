# One pole's declarations could block a worker

**Found** by a tester model. `core/pole-declarations-overload-worker`: revisions of 639 polygons made 26 of another sector's 300 outcomes abstain.

**Cause.** Only the agent enforced the limits, and each polygon was tested against every cell with NumPy.

**Fix.** A node drops a fragment beyond the largest valid declaration before it authenticates it, and accepts at most 16 polygons of 3 to 12 corners. A scanline kernel rasterizes them, which also removes the limit of eight declarations per frame.

**Tests.** `test_declaration_beyond_the_limits` and `test_only_the_fragments_of_the_largest` in `tests/wire/test_field_of_view.py`.

**Cost.** None. A pole with an invalid declaration observes nothing.

# A distant lane beside the view counted as observed

**Found** by a tester model. With a range of 150 m, a zone 10.5 m from all traffic, or 2.3 m outside a declaration, was observed in 99 of 99 results.

**Cause.** A cell of 6 m counted its lateral neighbours' traffic, and a declaration of its centre alone.

**Fix.** It needs its own witness, or a declaration of all nine of its points at 2 m. Cells of 2 m were not tried: by estimate, four wedges of 200 m exceed the 512 rectangles of a result.

**Tests.** `test_distant_lane_beside_the_view_is_unobserved` in `tests/sector/test_range.py`.

**Cost.** Beyond 42 m, up to 6 m of a declared field's edge is unobserved.

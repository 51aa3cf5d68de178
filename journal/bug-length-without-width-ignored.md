# `length_m` was ignored without `width_m`

**Found by** a tester model, on real processes. A truck of 18 m was published with 8 m.

**Cause.** A token has one flag for both dimensions, which was set only if both were present.

**Fix.** A missing width is the typical one of the class. **Cost.** It dilutes another sensor's measured width.

**Test.** `test_detection_with_one_dimension_gets_the_typical_other_one`.

**Still open** (`oversize`; no attempt). A width alone is ignored, since a typical length would dilute measured lengths by metres.
Results store a length in one byte of decimetres, so at most 25.5 m. Both need a new format.

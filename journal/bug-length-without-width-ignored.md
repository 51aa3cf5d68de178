# `length_m` was ignored without `width_m`

**Found by** a tester model, on real processes. A truck of 18 m was published with 8 m.

**Cause.** A token has one flag for both dimensions, which was set only if both were present.

**Fix.** A missing width is the typical one of the class. **Cost.** It dilutes another sensor's measured width.

**Test.** `test_detection_with_one_dimension_gets_the_typical_other_one`.

**A width without a length** is ignored too, since a typical length would dilute measured lengths by metres. A length of 0 cannot
mark its absence: the code saturates at a third of the typical length, and at 3 bytes a car of 2.5 m has the same code. One attempt
sent the typical length, and made fusion take a length within 4% of that for unmeasured. A tester model showed that this discards true measurements
(typical-lengths-discarded): three clipped boxes of 160 turned a 12 m bus into one of 6.5 m. That is commoner, so we undid the attempt, and the bug is open under `oversize`.
**Test.** `test_measurements_of_a_typical_length_outweigh_a_wrong_one`.

**Still open** (`oversize`). Tokens carry a bus of up to 37 m, but `length_dm` is one byte in the stored outcome and in the binary
stream, both released. Every value already has a meaning that rereads must keep, so no fix exists within those formats. A wider field
needs a new version of both, and a conversion for released clients. That was not tried.
It would change every stored outcome, and give released clients of the binary stream status 406, for a vehicle class that is rare at an intersection.

**A second attempt at the width** marked an absent length by the shortest length code together with a width well above the typical one, a shape that no vehicle has.
Such detections were transcoded at every rate, and the marker does not survive. At 3 bytes the width is not resolved, so the marker reads as a measured
bus of 4.4 m. At 4 bytes a car's typical width decodes as 1.33 times that, exactly like the marker's. Nothing was changed. A sound fix needs six more token
groups, of which three are free, and so a new bundle format.

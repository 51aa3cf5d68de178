# A shadow in a swaying view withdrew the road

**Found by** a tester model, on real processes. A new shadow, with the image 2 px off the snapshot, lowered the observed share of the road from 0.62 to 0.41 for over 70 s. Now it stays 0.62.

**Cause.** A cover is an area that changes its level and loses its correlation with the snapshot's grain. A shift of 2 px ends that correlation everywhere. The usual values of a covered area are frozen, so it stayed withdrawn.

**Fix.** The grain is aligned with the snapshot's by phase correlation, to a fraction of a pixel. [The measurements](hidden-ground.md#starts-and-sway).

**Test.** `test_shadow_in_a_swaying_view` in `tests/camera/test_covers.py`.

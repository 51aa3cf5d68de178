# Undoing several small clock steps stopped the results for their sum

**Found by** a tester model, on real nodes.

**Symptom.** After steps of all clocks to +4, +8 and +12 s, the correction stopped all outcomes for 12.1 s. The fault model promises at most 5 s.

**Cause.** A step was followed if it was small from either the current time or the anchor, and the anchor never moved. A return to the anchor was therefore followed whatever its size. From +4.5 to −4.5 s was followed too.

**Fix.** A step is measured only from the current time, and the anchor moves up once it is over 5 s away. The large correction is refused like any large step: the group keeps serving, and `status` gives the remedy.
Bounding the total instead would have refused the ordinary steps of a drifting server for good, once they add up to 5 s.

**Cost.** Such a site stays ahead until all its nodes are restarted, which then costs the pause.

**Test.** `test_large_step_is_refused_also_if_it_undoes_small_ones`.

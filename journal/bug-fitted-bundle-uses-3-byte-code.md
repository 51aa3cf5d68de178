# A fitted bundle used its coarsest code at any budget

**Found by** a tester model. A bundle that was fitted to the cars of one street got 3-byte tokens at 20 Mbit/s, and road users off that street caused false objects.

**Cause.** The planner takes the lowest rate that retains enough information. That share was measured only on the recorded detections, which the
codec covers densely. It was also 1.10, because the coarse code understated their variances, and that counted as lossless.

**Fix.** The fit takes the lower share of the recorded and of synthetic detections, and counts an excess as a loss. Standing grants also
treat the excess of an existing bundle that way. Such a bundle gets the whole fix only from a new fit.

**Tests.** `tests/training/test_detection_model.py`.

**Cost.** Tokens of fitted bundles are up to 3 bytes longer. The tables of the recorded data sets were not measured again.

# A kernel read beyond a plan after a site change

We found it by running `tests/sector` with bounds checks for the first time: 52 tests raised `IndexError` in `_predict_first_batch_ns`. It came with shards.

**Cause.** In the last frames before a change of poles, a plan has the rows of the new settings, while the radio's estimates still have the old rows. After a removal, the kernel read past the plan's end.
It wrote nothing, so the effect was an arbitrary first batch time for those frames, within the usual bounds.

**Fix.** The plan is mapped back to the pipeline's rows for the prediction.

**Test.** `make bounds-tests`, which now includes `tests/sector`.

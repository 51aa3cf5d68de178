# A bundle with a malformed tensor ended poles, or showed an empty road

A tester model found both (`guards/bundle-with-wrong-tensors-ends-poles`, `guards/bundle-with-nan-gives-empty-road`).

**Cause.** Only the JSON parameters were validated. The kernels check no index, and a NaN makes every comparison false.

**Fix.** `codec/table_checks.py` checks each tensor's dtype, shape, finiteness and range. Commands, nodes and poles all call it, and a pole survives any failure of a new bundle.
It is not part of reading an archive: a sector may already name a bad bundle, and its nodes must keep running with the previous one.
A bundle whose values are valid but badly fitted cannot be recognized this way.

**Test.** `tests/codec/test_table_checks.py` damages every tensor in four ways.

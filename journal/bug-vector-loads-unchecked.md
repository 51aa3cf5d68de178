# K18: vector loads were never bounds-checked

**Found by** a reviewer model that read this journal. No overrun had been seen, but no test could have seen one.

**Cause.** The intrinsics in `simd/` emit their own loads and stores, which `NUMBA_BOUNDSCHECK` does not reach.

**Fix.** With bounds checks on, every load, store, gather, scatter and row transfer checks all its lanes. `make bounds-tests` then ran the field
world and 648 tests, and found no overrun.

**Cost.** None in service, where kernels are compiled without checks, as before.

**Test.** `test_bounds_check_covers_every_lane` in `tests/simd/test_simd.py`.

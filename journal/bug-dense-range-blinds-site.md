# With `dense`, a range of 150 m made the whole site unobserved

**Found by** a tester model (`dense_range`). After the manual's `set-range 150`, 50 of 50 results were incomplete, and `status` saw no problem.

**Cause.** That bundle codes 150 m from the pole, which is less than the pole's offset plus the range. All poles were then `out_of_range`, and an impaired pole observes nothing.

**Fix.** `out_of_range` concerns only the part within 60 m of the centre. A distant cell ignores the poles that cannot code it, whatever they declare or have witnessed. Now 0 of 50 are incomplete.
Refusing the command would not have helped existing sites, or agents of 0.2.0, which have the same limit.

**Tests.** The two on the code's range in `tests/sector/test_range.py`. **Cost.** One byte per distant cell.

# Two buses in lanes of 3.5 m became one

**Found by** a tester model, on real processes. Two buses waited side by side, and each of two poles reported one, with heading and size. One bus was published between the lanes.

**Cause.** Equal headings made association give both poles' tokens to one slot, and nothing compared the poles' positions afterwards.

**Fix.** `lanes.py` splits a pole off if its mean position is significantly more than 2.75 m from another's, across a known axis.
The split alone left the old slot between the lanes for over 5 s, so it is also moved to its remaining poles.

**Result.** In 15 s, missed buses fell from 100% to 2% at 3.5 m, and to 15% at 3 m, where the means need about 2 s. Two sides 2.5 m apart stay one bus.

**Cost.** A survey that is wrong by a lane duplicates buses until it is corrected, as it does cars.

**Tests.** `tests/fusion/test_standard_lanes.py`.
